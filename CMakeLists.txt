cmake_minimum_required(VERSION 3.25)

# Line tables are enough for backtraces, profiles and sanitizers. Full debugging information makes
# the programs ten times as large: for that, build as Debug.
set(CMAKE_CXX_FLAGS_RELWITHDEBINFO "-O2 -g1 -DNDEBUG" CACHE STRING "Flags of the default build type")

project(Latecomer VERSION 0.2.0 LANGUAGES C CXX
        DESCRIPTION "Exact collectives for ranks that arrive at different times")

include(CMakeDependentOption)
option(LATECOMER_BUILD_TOOLS "Build the latecomer command" ON)
cmake_dependent_option(LATECOMER_BUILD_BENCHMARKS "Build the benchmarks and the examples" ON
                       LATECOMER_BUILD_TOOLS OFF)
cmake_dependent_option(BUILD_TESTING "Build the tests, if GoogleTest is there" ON
                       LATECOMER_BUILD_BENCHMARKS OFF)
# Keeps a warning from being overlooked. Off so that another compiler's new warning cannot stop a
# user's build. Turn it on while changing the code. No gain was measured, and it has no journal
# entry.
option(LATECOMER_WERROR "Treat warnings as errors" OFF)
# Finds inputs that break a decoder: one flaw showed within seconds (journal/transport.md). Off
# because it needs Clang and instruments all code, at a cost that was not measured. Turn it on, by
# the preset `fuzz`, after changing a decoder. CI does. It has no journal entry of its own.
option(LATECOMER_FUZZ "Build the fuzzers in tests/fuzz; needs Clang" OFF)
# Finds races in shared memory: in real runs, the one that gave a wrong sum and eight more that were
# planted. Off because it shrinks the library's limits and hooks every access. Turn it on, by the
# preset `pauses`, after changing src/shm. CI does. See journal/pauses.md.
option(LATECOMER_PAUSES "Build the library for tests/pauses, and for no other use" OFF)
# Finds bad accesses, undefined behaviour and races. Off because it slows the library; neither gain
# nor cost was measured. Turn it on, by the presets `asan` and `tsan`, to test a change. CI does. It
# has no journal entry of its own.
set(LATECOMER_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize=")

include(GNUInstallDirs)
include(cmake/LeftOut.cmake)
include(cmake/Conventions.cmake)
include(cmake/Mpi.cmake)

add_subdirectory(src)
add_subdirectory(python)
if(LATECOMER_BUILD_TOOLS)
  add_subdirectory(tools)
else()
  lc_left_out("The latecomer command" "LATECOMER_BUILD_TOOLS is off")
endif()
if(LATECOMER_BUILD_BENCHMARKS)
  add_subdirectory(benchmarks/kernels)
  add_subdirectory(benchmarks/peers)
  add_subdirectory(benchmarks/rig)
  add_subdirectory(benchmarks/validation)
  add_subdirectory(examples)
else()
  lc_left_out("Benchmarks and examples" "LATECOMER_BUILD_BENCHMARKS is off")
endif()
add_subdirectory(packaging)
if(BUILD_TESTING)
  add_subdirectory(tests)
endif()
lc_print_left_out()
