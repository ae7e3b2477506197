# The arithmetic alone, under the project's conventions. The whole library takes many minutes.
cmake_minimum_required(VERSION 3.25)
project(Flags LANGUAGES C CXX)

cmake_path(SET PROJECT_SOURCE_DIR NORMALIZE ${CMAKE_CURRENT_SOURCE_DIR}/../../..)
include(${PROJECT_SOURCE_DIR}/cmake/LeftOut.cmake)
include(${PROJECT_SOURCE_DIR}/cmake/Conventions.cmake)
add_subdirectory(${PROJECT_SOURCE_DIR}/src/base base)
add_subdirectory(${PROJECT_SOURCE_DIR}/src/sum sum)

add_executable(checked_sum ../checked_sum.cpp)
target_link_libraries(checked_sum PRIVATE lc_checksum lc_sum)
