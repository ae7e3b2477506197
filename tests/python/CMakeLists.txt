# A sanitized library cannot be loaded into a Python that is not.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(python jobs_test.py Jobs Failures CtrlC Lifetimes OpenBugs NEEDS numpy)
  lc_program_tests(python leaving_test.py Leaving OpenLeaving NEEDS numpy)
  set_property(TEST python.OpenBugs python.OpenLeaving APPEND PROPERTY LABELS open-bugs)
endif()
