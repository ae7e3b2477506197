lc_program_tests(cli cli_test.py CommandLine)
