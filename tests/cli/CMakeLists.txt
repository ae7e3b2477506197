lc_program_tests(cli cli_test.py CommandLine)
lc_program_tests(cli outputs_test.py Outputs Recordings)
lc_program_tests(cli figures_test.py Figures RecordedSteps)
