# A sanitized library cannot be loaded into a Python that is not.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(torch jobs_test.py Collectives Training Failures Exits OpenBugs)
  lc_program_tests(torch store_test.py Store Restarts)
  lc_program_tests(torch open_callbacks_test.py MendedCallbacks OpenCallbacks)
  lc_program_tests(torch graphs_test.py Graphs Parallelism)
  lc_program_tests(torch install_test.py Install)
  set_property(TEST torch.OpenBugs torch.OpenCallbacks APPEND PROPERTY LABELS open-bugs)
endif()
