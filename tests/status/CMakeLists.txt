find_package(CLI11 REQUIRED)

lc_test(status SOURCES tally_test.cpp LINKS lc_protocol)

add_executable(laggard laggard.cpp)
target_link_libraries(laggard PRIVATE latecomer CLI11::CLI11 fmt::fmt)
set_target_properties(laggard PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
lc_program_tests(status status_test.py Lateness Stuck Finding Summary)
