lc_test(bench SOURCES player_test.cpp LINKS lc_bench lc_test_support)
