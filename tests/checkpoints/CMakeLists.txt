lc_test(checkpoints SOURCES plan_test.cpp ${PROJECT_SOURCE_DIR}/src/runtime/checkpoints/plan.cpp
        LINKS lc_protocol lc_bootstrap)

add_executable(checkpoint_puppet puppet.cpp)
set_target_properties(checkpoint_puppet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(checkpoint_puppet PRIVATE latecomer fmt::fmt)
foreach(class Histories HistoriesOfMachines HistoryOpenBugs RandomHistories RandomHistoriesOfMachines)
  lc_program_tests(checkpoints histories_test.py ${class})
  set_tests_properties(checkpoints.${class} PROPERTIES PROCESSORS 1)  # They mostly wait.
endforeach()

# The sanitizers have an operator new of their own.
if(NOT LATECOMER_SANITIZE)
  add_executable(checkpoint_client client.cpp)
  set_target_properties(checkpoint_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(checkpoint_client PRIVATE latecomer fmt::fmt)
  lc_program_tests(checkpoints faults_test.py InASave InARestore Paused CutOff LeftOut InOtherCalls)
endif()
