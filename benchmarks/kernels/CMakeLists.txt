find_package(CLI11 REQUIRED)

add_executable(kernel_benchmark kernel_benchmark.cpp)
target_link_libraries(kernel_benchmark PRIVATE lc_kernel_costs CLI11::CLI11)
