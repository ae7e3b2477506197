lc_test(net
  SOURCES cut_test.cpp datagram_copies_test.cpp datagram_test.cpp frames_test.cpp locked_memory_test.cpp push_test.cpp
          path_test_test.cpp rail_shares_test.cpp rails_test.cpp reconnect_test.cpp send_throttle_test.cpp socket_test.cpp tcp_test.cpp
          detour_test.cpp rdma_cards_test.cpp transport_test.cpp transport_trial_test.cpp
          short_packets_test.cpp provider_test.cpp seals_test.cpp landed_test.cpp splice_test.cpp io_board_test.cpp
          sendings_test.cpp slot_endpoint_test.cpp ../support/libfabric_leaks.cpp
  LINKS lc_net)

# The fabric's tests again, with receivers that keep what lands and take it later, in any order.
foreach(suite Push Believes Detours)
  add_test(NAME net.${suite}.WithBodiesKept COMMAND net_test --gtest_filter=*${suite}.*-*ofi*)
  set_tests_properties(net.${suite}.WithBodiesKept PROPERTIES LABELS net TIMEOUT 900
                                                              ENVIRONMENT LC_TEST_KEEP_BODIES=1)
endforeach()

# It replaces operator new, as the sanitizers do.
if(NOT LATECOMER_SANITIZE)
  lc_test(detour_allocation SOURCES detour_allocation_test.cpp LINKS lc_net)
endif()

if(NOT LATECOMER_SANITIZE)
  add_test(NAME net.planted_bugs
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py --build ${PROJECT_BINARY_DIR})
  set_tests_properties(net.planted_bugs PROPERTIES LABELS net PROCESSORS 3)
  lc_program_tests(net open_bugs_test.py OpenBugs)
  set_property(TEST net.OpenBugs APPEND PROPERTY LABELS open-bugs)
  set_property(TEST net.OpenBugs APPEND PROPERTY ENVIRONMENT LC_NET_TEST=$<TARGET_FILE:net_test>)
endif()

# Not a test: it prints timings.
add_executable(transport_bench transport_bench.cpp)
set_target_properties(transport_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                 ${PROJECT_BINARY_DIR}/tests)
target_include_directories(transport_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(transport_bench PRIVATE lc_net)

if(LIBFABRIC_FOUND)
  target_sources(net_test PRIVATE libfabric_loading_test.cpp)
  target_include_directories(net_test SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})

  add_library(stub-fi MODULE stub_provider.c)
  set_target_properties(stub-fi PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_include_directories(stub-fi SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
  target_link_libraries(stub-fi PRIVATE ${LIBFABRIC_LDFLAGS})
  add_dependencies(net_test stub-fi)
  set_property(SOURCE libfabric_loading_test.cpp
               PROPERTY COMPILE_DEFINITIONS STUB_PROVIDER="$<TARGET_FILE:stub-fi>")
endif()

# The sanitizers refuse RTLD_DEEPBIND.
if(LIBFABRIC_FOUND AND NOT LATECOMER_SANITIZE)
  add_library(plain_writes MODULE plain_writes.c)
  set_target_properties(plain_writes PROPERTIES OUTPUT_NAME fabric SUFFIX .so.1
                        C_VISIBILITY_PRESET default
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/plain)
  target_include_directories(plain_writes SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
  target_compile_definitions(plain_writes PRIVATE _GNU_SOURCE
                                                  LIBFABRIC="${LIBFABRIC_LIBDIR}/libfabric.so.1")
  target_link_libraries(plain_writes PRIVATE ${CMAKE_DL_LIBS})
  add_dependencies(net_test plain_writes)
  add_test(NAME net.Push.WithPlainWrites COMMAND net_test --gtest_filter=All/Push.*/libfabric_net)
  set_tests_properties(net.Push.WithPlainWrites PROPERTIES LABELS net TIMEOUT 300
                       ENVIRONMENT LD_LIBRARY_PATH=$<TARGET_FILE_DIR:plain_writes>)
endif()
