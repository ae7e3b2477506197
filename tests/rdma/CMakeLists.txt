# Each test boots an emulated machine with Soft-RoCE, and runs one class of rdma_test.py in it.
get_target_property(net_definitions lc_net INTERFACE_COMPILE_DEFINITIONS)
if(LATECOMER_SANITIZE OR NOT LATECOMER_HAS_LIBFABRIC IN_LIST net_definitions)
  return()
endif()

add_executable(registrations_test registrations_test.cpp)
set_target_properties(registrations_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                                    ENABLE_EXPORTS ON)
target_link_libraries(registrations_test PRIVATE latecomer lc_test_support fabric GTest::gmock
                                                 GTest::gtest_main)

foreach(class Transport Registrations LateWrites Failures Collectives Errors LocalCompletion Benchmark Stripes Shim Auto Kills Pauses Cuts Deadlines Rejoins)
  set(processors -c 4)
  if(class STREQUAL Deadlines)
    set(processors -i)
  endif()
  add_test(NAME rdma.${class}
           COMMAND ${PROJECT_SOURCE_DIR}/scripts/rdma-guest ${processors} -m 3 -t 900
                   env LC_TEST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                       PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_SOURCE_DIR}/tests/faults
                   python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/rdma_test.py ${class})
  # One thread plays a machine's processors, and others serve its files.
  set_tests_properties(rdma.${class} PROPERTIES LABELS rdma TIMEOUT 960 PROCESSORS 2 SKIP_RETURN_CODE 77)
endforeach()

lc_program_tests(rdma machine_test.py Machine)

add_executable(flood flood.cpp)
set_target_properties(flood PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(flood PRIVATE lc_net)

foreach(class Strangers Floods)
  add_test(NAME rdma.providers_ports.${class}
           COMMAND env LC_TEST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                   PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_SOURCE_DIR}/tests/faults
                   python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/providers_ports_test.py ${class})
endforeach()
set_tests_properties(rdma.providers_ports.Strangers PROPERTIES LABELS rdma TIMEOUT 300)
set_tests_properties(rdma.providers_ports.Floods PROPERTIES LABELS "rdma;open-bugs" TIMEOUT 300)

add_executable(fabric_client fabric_client.cpp mishaps.cpp)
set_target_properties(fabric_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                               ENABLE_EXPORTS ON)
target_include_directories(fabric_client PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fabric_client PRIVATE latecomer fmt::fmt Threads::Threads ${CMAKE_DL_LIBS})

foreach(test losses.Software losses.Verbs detours.Software detours.SoftwareLinks detours.VerbsLinks
             slots.Software slots.Faults slots.Verbs)
  string(REPLACE "." "_test.py;" file_and_class ${test})
  set(machine)
  if(test MATCHES Verbs)
    set(machine ${PROJECT_SOURCE_DIR}/scripts/rdma-guest -c 4 -m 3 -t 900)
  endif()
  add_test(NAME rdma.${test}
           COMMAND ${machine} env LC_TEST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                   PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_SOURCE_DIR}/tests/faults
                   python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${file_and_class})
  set_tests_properties(rdma.${test} PROPERTIES LABELS rdma TIMEOUT 960 PROCESSORS 3
                                               SKIP_RETURN_CODE 77)
endforeach()
