lc_test(bootstrap SOURCES cipher_test.cpp allgather_tree_test.cpp interface_test.cpp discovery_test.cpp lineup_test.cpp
                          altered_records_test.cpp rejoin_host_test.cpp ../support/libfabric_leaks.cpp
        LINKS lc_bootstrap)
