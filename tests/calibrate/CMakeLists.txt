lc_test(calibrate SOURCES stack_fit_test.cpp stall_fit_test.cpp LINKS lc_calibrate)
lc_program_tests(calibrate calibrate_test.py Calibrate ShapedLinks)
