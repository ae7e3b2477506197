# How every target of the project is compiled, and the two functions that declare most of them.

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

find_program(CCACHE ccache)
if(CCACHE AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
# Exact sums depend on every rounding, so nothing may be reassociated or contracted. These come
# after the user's flags, and override them.
add_compile_options(-fno-fast-math -ffp-contract=off)
# Given to the linker, such flags add code that flushes subnormals in the whole program. No later
# flag undoes that for -Ofast.
add_link_options($<$<LINK_LANGUAGE:C,CXX>:-fno-fast-math>
                 $<$<LINK_LANGUAGE:C,CXX>:-fno-unsafe-math-optimizations>)
string(TOUPPER ${CMAKE_BUILD_TYPE} build_type)
foreach(tool C CXX EXE_LINKER MODULE_LINKER SHARED_LINKER)
  foreach(flags CMAKE_${tool}_FLAGS CMAKE_${tool}_FLAGS_${build_type})
    string(REPLACE -Ofast -O3 ${flags} "${${flags}}")
  endforeach()
endforeach()
# Without it, a frame of over a page can step over the guard of a small stack.
add_compile_options(-fstack-clash-protection)
if(LATECOMER_WERROR)
  add_compile_options(-Werror)
endif()
if(LATECOMER_SANITIZE)
  # Under a sanitizer, GCC 12 sees uninitialised values in <regex> that are not there.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_compile_options(-fsanitize=${LATECOMER_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${LATECOMER_SANITIZE})
  # An index beyond a span of shared memory is still within the mapping, so no sanitizer sees it.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()
if(LATECOMER_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(LATECOMER_PAUSES)
  add_compile_definitions(LATECOMER_SMALL_LIMITS)
endif()

# A compiler with a C library of its own, as conda's is, cannot mix the system's headers with those.
if(CMAKE_C_IMPLICIT_INCLUDE_DIRECTORIES MATCHES /sysroot/)
  list(APPEND CMAKE_IGNORE_PREFIX_PATH /usr /)
  # Nor does it know where the system's loader looks, which must not get into a run path.
  list(APPEND CMAKE_PLATFORM_IMPLICIT_LINK_DIRECTORIES /usr/lib/${CMAKE_SYSTEM_PROCESSOR}-linux-gnu)
endif()

# Highway 1.0.3 stops at an -march that has these instructions, unless they are also asked for.
include(CheckCXXSymbolExists)
check_cxx_symbol_exists(__AVX512VBMI2__ cstddef LATECOMER_BUILDS_FOR_AVX3_DL)
if(LATECOMER_BUILDS_FOR_AVX3_DL)
  add_compile_definitions(HWY_WANT_AVX3_DL)
endif()

check_cxx_symbol_exists(renameat2 stdio.h LATECOMER_HAS_GLIBC_2_28)
if(NOT LATECOMER_HAS_GLIBC_2_28)
  message(FATAL_ERROR "Latecomer needs glibc 2.28 or later, as RHEL 8, Debian 10 and Ubuntu 20.04 have.")
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)

if(BUILD_TESTING)
  find_package(GTest QUIET)
  if(TARGET GTest::gmock)
    enable_testing()
    include(GoogleTest)
  else()
    set(BUILD_TESTING OFF)
    lc_left_out(Tests "GoogleTest with GoogleMock was not found")
  endif()
else()
  lc_left_out(Tests "BUILD_TESTING is off")
endif()

# lc_find_prefix(VARIABLE NAME): the folder of the environment scripts/prefixes/NAME.yml, or nothing
# if it is not installed. A test that needs it must exist either way and say that it was skipped,
# so that CI notices.
function(lc_find_prefix variable name)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/prefix ${name} OUTPUT_VARIABLE folder
                  OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  set(${variable} "${folder}" PARENT_SCOPE)
endfunction()

# lc_component(NAME SOURCES ... LINKS ...): an internal static library, lc_NAME.
function(lc_component name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINKS" ${ARGN})
  add_library(lc_${name} STATIC ${ARG_SOURCES})
  target_include_directories(lc_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                               ${PROJECT_SOURCE_DIR}/include)
  # The tools may include the library's headers, but not the other way round.
  set(tools ${PROJECT_SOURCE_DIR}/tools)
  cmake_path(IS_PREFIX tools ${CMAKE_CURRENT_SOURCE_DIR} is_tool)
  if(is_tool)
    target_include_directories(lc_${name} PUBLIC ${tools})
  endif()
  target_link_libraries(lc_${name} PUBLIC ${ARG_LINKS})
endfunction()

# lc_test(NAME SOURCES ... LINKS ...): a GoogleTest program, build/tests/NAME_test.
function(lc_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINKS" ${ARGN})
  add_executable(${name}_test ${ARG_SOURCES})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARG_LINKS} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                       DISCOVERY_TIMEOUT 120 PROPERTIES TIMEOUT 300 LABELS ${name})
endfunction()

# lc_program_tests(LABEL FILE CLASS... [NEEDS MODULE]): Python tests of the built programs, a CTest
# test a class. If the usual Python lacks MODULE, the system's is used, whose packages have it.
function(lc_program_tests label file)
  cmake_parse_arguments(ARG "" "NEEDS" "" ${ARGN})
  find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
  set(python ${Python3_EXECUTABLE})
  if(ARG_NEEDS AND EXISTS /usr/bin/python3)
    execute_process(COMMAND ${python} -c "import ${ARG_NEEDS}" RESULT_VARIABLE lacks ERROR_QUIET)
    if(lacks)
      set(python /usr/bin/python3)
    endif()
  endif()
  foreach(class ${ARG_UNPARSED_ARGUMENTS})
    # Each has its own folder for secrets and tickets, or jobs with one name would take turns.
    set(environment LC_TEST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                    XDG_STATE_HOME=${PROJECT_BINARY_DIR}/tests/state/${label}.${class}
                    PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support)
    add_test(NAME ${label}.${class}
             COMMAND ${python} -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} --verbose ${class})  # Says why it skips.
    set_tests_properties(${label}.${class} PROPERTIES ENVIRONMENT "${environment}" LABELS ${label}
                         TIMEOUT 600 PROCESSORS 4 SKIP_REGULAR_EXPRESSION "OK \\(skipped")
  endforeach()
endfunction()
