cmake_minimum_required(VERSION 3.25)
project(Latecomer VERSION 0.1.0 LANGUAGES C CXX
        DESCRIPTION "Exact collectives for ranks that arrive at different times")

option(LATECOMER_TESTS "Build the tests" ON)
option(LATECOMER_WERROR "Treat warnings as errors" OFF)
option(LATECOMER_FUZZ "Build the fuzzers in tests/fuzz; needs Clang" OFF)
set(LATECOMER_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize=")

include(cmake/Conventions.cmake)

add_subdirectory(src/base)
add_subdirectory(src/sum)
add_subdirectory(src/net)
add_subdirectory(src/bootstrap)
add_subdirectory(src/launch)
add_subdirectory(src/protocol)
add_subdirectory(src/protocol/recovery)
add_subdirectory(src/node)
add_subdirectory(src/runtime)
add_subdirectory(src/workload)
add_subdirectory(src/sim)
add_subdirectory(src/bench)
add_subdirectory(src/cli)
add_subdirectory(benchmarks/peers)

if(LATECOMER_TESTS)
  add_subdirectory(tests)
endif()
