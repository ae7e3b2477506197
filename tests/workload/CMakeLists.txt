lc_test(workload SOURCES folder_test.cpp generate_test.cpp inputs_test.cpp neighbour_grid_test.cpp
                         summary_test.cpp
        LINKS lc_workload)
target_compile_definitions(workload_test PRIVATE LC_WORKLOADS_DIR="${PROJECT_SOURCE_DIR}/workloads")
