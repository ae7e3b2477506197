# A sanitized library cannot be loaded into a Python that is not.
if(NOT LATECOMER_SANITIZE)
  add_library(allreduce_spy MODULE allreduce_spy.c)
  set_target_properties(allreduce_spy PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                                 C_VISIBILITY_PRESET default)
  target_include_directories(allreduce_spy PRIVATE ${PROJECT_SOURCE_DIR}/include)
  lc_program_tests(torch jobs_test.py Collectives Training Failures Exits OpenBugs)
  set_tests_properties(torch.Failures torch.Exits PROPERTIES PROCESSORS 2)  # Mostly two ranks.
  lc_program_tests(torch store_test.py Store Restarts)
  lc_program_tests(torch open_callbacks_test.py MendedCallbacks OpenCallbacks)
  lc_program_tests(torch graphs_test.py Graphs Surroundings Memory Signals Parallelism)
  lc_program_tests(torch losses_test.py FrozenStore Survivors Messages TimedMessages Exceptions SecondLosses
                   OpenLosses)
  set_property(TEST torch.TimedMessages torch.SecondLosses APPEND PROPERTY LABELS serial lane)
  set_tests_properties(torch.TimedMessages torch.SecondLosses PROPERTIES RUN_SERIAL TRUE)
  lc_program_tests(torch install_test.py Install)
  set_tests_properties(torch.Install PROPERTIES PROCESSORS 2)  # Mostly one process.
  set_property(TEST torch.OpenBugs torch.OpenCallbacks torch.OpenLosses APPEND PROPERTY LABELS open-bugs)
endif()
