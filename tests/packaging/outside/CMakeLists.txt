# Somebody else's project, which knows Latecomer only as installed.
cmake_minimum_required(VERSION 3.16)
project(Outside C CXX)

find_package(Latecomer 0.1 REQUIRED)
add_executable(outside main.cpp)
target_compile_features(outside PRIVATE cxx_std_20)
target_link_libraries(outside PRIVATE latecomer::latecomer)
