lc_program_tests(cli cli_test.py CommandLine)
lc_program_tests(cli outputs_test.py Outputs Recordings)
lc_program_tests(cli figures_test.py Figures RecordedSteps)
if(NOT LATECOMER_SANITIZE)  # It limits the address space.
  lc_program_tests(cli long_runs_test.py LongRuns)
endif()
