find_package(CLI11 REQUIRED)

lc_test(status SOURCES comm_stats_test.cpp LINKS lc_protocol)

add_executable(laggard laggard.cpp)
target_link_libraries(laggard PRIVATE latecomer CLI11::CLI11 fmt::fmt)
add_executable(one_node_status one_node_status.cpp)
target_link_libraries(one_node_status PRIVATE lc_status_tools)
set_target_properties(laggard one_node_status
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
lc_program_tests(status status_test.py Lateness Stuck Finding Summary)
# A sanitized library cannot be preloaded into a program that is not.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(status status_test.py StuckInMpi)
endif()
set_tests_properties(status.Lateness status.Summary PROPERTIES PROCESSORS 2)  # They mostly wait.
