find_package(CLI11 REQUIRED)

add_executable(kernel_benchmark kernel_benchmark.cpp)
target_link_libraries(kernel_benchmark PRIVATE lc_kernel_costs CLI11::CLI11)

add_executable(landed_benchmark landed_benchmark.cpp)
target_link_libraries(landed_benchmark PRIVATE lc_sum lc_workload CLI11::CLI11)
