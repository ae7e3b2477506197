lc_test(bootstrap SOURCES cipher_test.cpp allgather_tree_test.cpp interface_test.cpp discovery_test.cpp lineup_test.cpp
                          altered_records_test.cpp reachability_test.cpp rejoin_host_test.cpp ../support/libfabric_leaks.cpp
                          marks_test.cpp stock_test.cpp strikes_test.cpp table_test.cpp topology_test.cpp
        LINKS lc_bootstrap)

add_executable(rejoin_request_test rejoin_request_test.cpp)
set_target_properties(rejoin_request_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(rejoin_request_test PRIVATE lc_bootstrap GTest::gtest_main)
add_dependencies(bootstrap_test rejoin_request_test)  # So that the tsan preset builds it.
add_test(NAME bootstrap.rejoin_requests COMMAND latecomer_cli run -n 3 -- $<TARGET_FILE:rejoin_request_test>)
set_tests_properties(bootstrap.rejoin_requests PROPERTIES LABELS bootstrap TIMEOUT 300)

if(NOT LATECOMER_SANITIZE)
  lc_program_tests(bootstrap odd_starts_test.py OddStarts)
endif()
