lc_test(sum SOURCES elementwise_test.cpp exact_sum_test.cpp LINKS lc_sum lc_test_support)
