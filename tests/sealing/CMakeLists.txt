lc_test(sealing SOURCES halo_digests_test.cpp LINKS lc_shm)

add_executable(makers_seal_test makers_seal_test.cpp ../runtime/job.cpp)
set_target_properties(makers_seal_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(makers_seal_test PRIVATE latecomer lc_test_support GTest::gmock GTest::gtest_main)

function(makers_seal_test name ranks nodes)
  add_test(NAME sealing.${name}
           COMMAND latecomer_cli run -n ${ranks} --emulate-nodes ${nodes} -- $<TARGET_FILE:makers_seal_test> --gtest_brief=1)
  # A busy machine may make the link seem slow, and an engine hashes what it has packed.
  set(settings ${ARGN} LATECOMER_DISABLE=slow-link-packing)
  set_tests_properties(sealing.${name} PROPERTIES ENVIRONMENT "${settings}" LABELS sealing TIMEOUT 600 PROCESSORS ${ranks})
endfunction()

makers_seal_test(tcp 6 3 LATECOMER_TRANSPORT=tcp)
get_target_property(net_definitions lc_net INTERFACE_COMPILE_DEFINITIONS)
if(LATECOMER_HAS_LIBFABRIC IN_LIST net_definitions)
  # Even a piece's widest sum then fits a slot.
  set(fabric LATECOMER_TRANSPORT=libfabric:net LATECOMER_PIECE_BYTES=16384 LATECOMER_ENGINES=1
             ASAN_OPTIONS=detect_leaks=0)
  makers_seal_test(libfabric 6 3 ${fabric})
  makers_seal_test(libfabric_lone_ranks 3 3 ${fabric})
endif()
