add_executable(meet meet.cpp)
target_link_libraries(meet PRIVATE lc_bootstrap)
set_target_properties(meet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
