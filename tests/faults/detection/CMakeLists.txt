add_executable(wire wire.cpp)
set_target_properties(wire PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_library(detection_hooks MODULE hooks.c)
set_target_properties(detection_hooks PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                                 C_VISIBILITY_PRESET default)
target_link_libraries(detection_hooks PRIVATE ${CMAKE_DL_LIBS})

set(environment LC_TEST_WIRE=$<TARGET_FILE:wire> LC_TEST_LIBRARY=$<TARGET_FILE:latecomer>
                LD_PRELOAD=$<TARGET_FILE:detection_hooks>
                PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_SOURCE_DIR}/scripts)

# CI runs the tests with the label `lane` side by side: see .ci/test. These would disturb the other
# lanes, by keeping the kernel's own threads from a core, or its lock on network devices for long.
# A killed rank's page tables may be freed at the top priority: journal/bugs/lifter-frees-a-dead-rank.md.
set(reaching_beyond_a_lane "^busy_cores_test|without_a_core|leaves_two_.*_gaps|/a_long_fork_")

# A CTest test for each method of `file`, with any further properties. They judge deadlines, so one
# that loses its mark joins the serial tests.
function(detection_tests file)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(READ ${file} text)
  string(REGEX MATCHALL "(@expected_to_fail\n +)?def test_[a-z0-9_]+" methods "${text}")
  foreach(method ${methods})
    string(REGEX REPLACE ".*def test_" "" name "${method}")
    add_test(NAME faults.${name}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} -v -k *.test_${name})
    if(method MATCHES "^@")
      set_tests_properties(faults.${name} PROPERTIES LABELS "faults;open-bugs" PROCESSORS 4)
    elseif("${file}/${name}" MATCHES "${reaching_beyond_a_lane}")
      set_tests_properties(faults.${name} PROPERTIES LABELS "faults;serial" RUN_SERIAL ON)
    else()
      set_tests_properties(faults.${name} PROPERTIES LABELS "faults;serial;lane" RUN_SERIAL ON)
    endif()
    set_tests_properties(faults.${name} PROPERTIES ENVIRONMENT "${environment}" TIMEOUT 600
                         SKIP_REGULAR_EXPRESSION "OK \\(skipped" ${ARGN})
  endforeach()
endfunction()

detection_tests(aftermath_test.py)
detection_tests(bad_moments_test.py)
detection_tests(blame_test.py)
detection_tests(broken_paths_test.py)
detection_tests(busy_cores_test.py RUN_SERIAL ON)
detection_tests(delays_test.py)
detection_tests(early_losses_test.py)
detection_tests(false_alarms_test.py)
detection_tests(inherent_test.py)
detection_tests(lost_ranks_test.py)
detection_tests(late_survivors_test.py)
detection_tests(late_verdicts_test.py)
detection_tests(limits_test.py)
detection_tests(long_copies_test.py)
detection_tests(long_fork_test.py)
detection_tests(long_waits_test.py)
detection_tests(odd_sites_test.py)
detection_tests(own_queue_test.py)
detection_tests(refusals_test.py)
detection_tests(stalled_output_test.py)
detection_tests(stalls_test.py)
detection_tests(suspended_test.py)
