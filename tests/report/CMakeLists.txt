lc_program_tests(report report_test.py Records Perfetto)
lc_program_tests(report trace_test.py Trace)
lc_program_tests(report browser_test.py Browser NEEDS selenium)
