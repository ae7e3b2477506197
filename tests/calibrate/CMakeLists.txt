lc_test(calibrate SOURCES stack_fit_test.cpp stall_fit_test.cpp LINKS lc_calibrate)
lc_program_tests(calibrate calibrate_test.py Calibrate ShapedLinks)
# It measures the machine, and other tests would make that look slow.
set_tests_properties(calibrate.ShapedLinks PROPERTIES RUN_SERIAL ON)
