lc_test(calibrate SOURCES spread_table_test.cpp stack_fit_test.cpp LINKS lc_calibrate)
lc_program_tests(calibrate calibrate_test.py Calibrate ShapedLinks)
