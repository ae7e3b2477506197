lc_program_tests(calibrate calibrate_test.py Calibrate ShapedLinks)
