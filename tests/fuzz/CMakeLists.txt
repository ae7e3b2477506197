# Every decoder of wire input has a libFuzzer target here.
#
#   cmake --preset fuzz && cmake --build --preset fuzz && ctest --preset fuzz

set(LATECOMER_FUZZ_SECONDS 10 CACHE STRING "How long ctest runs each fuzzer")
add_custom_target(fuzzers)

# lc_fuzzer(NAME SOURCES ... LINKS ...): build-fuzz/tests/NAME_fuzzer, and a brief run as a test.
function(lc_fuzzer name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINKS" ${ARGN})
  add_executable(${name}_fuzzer ${ARG_SOURCES})
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                  ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARG_LINKS})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
  add_test(NAME fuzz.${name} COMMAND ${name}_fuzzer -max_total_time=${LATECOMER_FUZZ_SECONDS})
  set_tests_properties(fuzz.${name} PROPERTIES LABELS fuzz)
endfunction()

lc_fuzzer(partial_sum SOURCES partial_sum_fuzzer.cpp LINKS lc_sum)
lc_fuzzer(participant SOURCES participant_fuzzer.cpp LINKS lc_baselines)
lc_fuzzer(pacer SOURCES pacer_fuzzer.cpp LINKS lc_protocol)
lc_fuzzer(startup SOURCES startup_fuzzer.cpp LINKS lc_bootstrap)
lc_fuzzer(net SOURCES net_fuzzer.cpp LINKS lc_net)
target_include_directories(net_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
lc_fuzzer(control SOURCES control_fuzzer.cpp LINKS lc_recovery)
target_include_directories(control_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
