lc_test(bootstrap SOURCES cipher_test.cpp hub_test.cpp interface_test.cpp meeting_test.cpp
        LINKS lc_bootstrap)
