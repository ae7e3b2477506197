add_executable(runtime_test altered_create_test.cpp brief_calls_test.cpp collectives_test.cpp cpp_api_test.cpp
                            deadline_test.cpp errors_test.cpp fork_test.cpp job.cpp
                            float_traps_test.cpp io_threads_test.cpp limits_test.cpp local_completion_test.cpp
                            lost_owner_test.cpp packing_test.cpp paths_test.cpp resources_test.cpp
                            reused_buffers_test.cpp shared_work_test.cpp straggler_test.cpp)
target_sources(runtime_test PRIVATE buffer_order_test.cpp callers_test.cpp)
set_target_properties(runtime_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(runtime_test PRIVATE latecomer lc_baselines lc_status_tools lc_test_support
                                           lc_workload GTest::gmock GTest::gtest_main)

lc_test(arena SOURCES arena_test.cpp ${PROJECT_SOURCE_DIR}/src/runtime/arena.cpp LINKS lc_shm)
lc_test(datagram_carrier LINKS lc_net lc_script
        SOURCES datagram_carrier_test.cpp readers_test.cpp
                ${PROJECT_SOURCE_DIR}/src/runtime/scripts/datagram_carrier.cpp)
lc_test(docks SOURCES docks_test.cpp ${PROJECT_SOURCE_DIR}/src/runtime/scripts/exchanges.cpp LINKS lc_shm)
lc_test(shm SOURCES payloads_test.cpp LINKS lc_shm)
lc_test(domains SOURCES domains_test.cpp LINKS lc_domains lc_test_support)
lc_test(served SOURCES served_test.cpp LINKS lc_shm)
lc_test(driver_lease SOURCES driver_lease_test.cpp
        LINKS lc_shm)

# job_test(NAME RANKS NODES FILTER [SETTING=VALUE ...]) runs ${program}. If NAME begins with
# `crowded`, all ranks share one core.
set(program runtime_test)
function(job_test name ranks nodes filter)
  set(cores ${ranks})
  set(wrapper)
  if(name MATCHES "^crowded")
    set(cores 2)
    set(wrapper ${CMAKE_CURRENT_SOURCE_DIR}/on_one_core.sh)
  elseif(ranks GREATER 32)  # With more ranks than CI has cores, they sleep where they would spin.
    set(cores 6)
  elseif(name MATCHES "^(deadline|straggler)")  # They mostly wait for a late rank.
    set(cores 2)
  elseif(ranks GREATER 8 AND filter STREQUAL api)  # At any time, most wait for the others.
    set(cores 8)
  endif()
  add_test(NAME runtime.${name}
           COMMAND ${wrapper} $<TARGET_FILE:latecomer_cli> run -n ${ranks} --emulate-nodes ${nodes} --
                   $<TARGET_FILE:${program}> --gtest_brief=1 --gtest_filter=${filter})
  set_tests_properties(runtime.${name} PROPERTIES ENVIRONMENT "${ARGN}" LABELS runtime TIMEOUT 600
                                                  PROCESSORS ${cores})
endfunction()

set(api "Collectives.*:Errors.*:LocalCompletion.*")
set(halos "Collectives.*Halo*:Errors.*Halo*:LocalCompletion.*Halo*")
job_test(alone 1 1 ${api})
job_test(cpp_api 4 2 "CppApi.*")
job_test(one_node 9 1 ${api})  # Enough to stage inputs past the cache.
job_test(two_nodes 2 2 ${api})
job_test(ragged_nodes 11 4 ${api})
target_sources(runtime_test PRIVATE scripts_test.cpp)
job_test(scripts 5 3 "Scripts.*")
job_test(scripted_api 7 3 ${api} LATECOMER_SCRIPTS=short,long)
job_test(stepping_out 12 6 "SteppingOut.*" LATECOMER_SCRIPTS=late LATECOMER_ROW_NODES=3 LATECOMER_PIECE_BYTES=32768)
target_sources(runtime_test PRIVATE parcels_test.cpp)
job_test(parcels 7 3 "Parcels.*")
job_test(crowded_parcels 7 3 "Parcels.*" LATECOMER_TIMEOUT=30)
job_test(parcels_on_one_node 3 1 "Parcels.*")
job_test(scripts_on_one_node 4 1 "Scripts.SumLong*")
job_test(scripted_api_on_one_node 4 1 ${api} LATECOMER_SCRIPTS=long)
job_test(brief_calls 4 4 "BriefCalls.*")
job_test(brief_calls_in_pairs 4 2 "BriefCalls.*")
target_sources(runtime_test PRIVATE long_wait_test.cpp)
job_test(straggler_is_awaited_asleep 6 2 "LongWait.*")
job_test(crowded_wait 6 2 "CrowdedWait.*" LATECOMER_TRANSPORT=tcp LATECOMER_TIMEOUT=30)
job_test(several_teams 37 2 ${halos})
job_test(deep_grid 13 11 ${api} LATECOMER_ROW_NODES=3 LATECOMER_TREE_RADIX=2 LATECOMER_PIECE_BYTES=8192)
job_test(scattered_nodes 11 7 ${api} LATECOMER_ROW_NODES=2 LATECOMER_SWITCH=0=p.a,1=q.c,2=p.b,3=q.c,4=p.a,6=p.b)
get_target_property(net_definitions lc_net INTERFACE_COMPILE_DEFINITIONS)
if(LATECOMER_HAS_LIBFABRIC IN_LIST net_definitions)
  job_test(stepping_out_over_slots 12 6 "SteppingOut.*" LATECOMER_SCRIPTS=long LATECOMER_ROW_NODES=3
           LATECOMER_PIECE_BYTES=32768 LATECOMER_TRANSPORT=libfabric:net ASAN_OPTIONS=detect_leaks=0)
  job_test(libfabric 7 3 ${api} LATECOMER_TRANSPORT=libfabric:net ASAN_OPTIONS=detect_leaks=0)

  # Nodes with fewer ranks than engines run several in one process.
  job_test(stripes 8 3 ${api} LATECOMER_ENGINES=3 LATECOMER_TRANSPORT=libfabric:net ASAN_OPTIONS=detect_leaks=0)

  if(LATECOMER_SANITIZE MATCHES thread)
    set(program pieces_before_the_commit)
    add_executable(${program} ${program}.cpp)
    target_link_libraries(${program} PRIVATE latecomer)
    add_dependencies(runtime_test ${program})  # So that the tsan preset builds it.
    job_test(${program} 6 2 "*" LATECOMER_ENGINES=3 LATECOMER_TRANSPORT=libfabric:net LATECOMER_TIMEOUT=30
             TSAN_OPTIONS=history_size=7)
  endif()

  add_executable(late_write_test late_write_test.cpp second_copy_test.cpp)
  set_target_properties(late_write_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(late_write_test PRIVATE latecomer lc_net lc_test_support GTest::gmock
                                                GTest::gtest_main)
  set(program late_write_test)
  # These make stale reads, and no run has shown that net/stale_reads.hpp hides them all.
  if(NOT LATECOMER_SANITIZE MATCHES "thread")
    job_test(late_writes_into_slots 4 4 "LateWriteIntoASlot.*" LATECOMER_TRANSPORT=libfabric:net
             LATECOMER_SCRIPTS=long ASAN_OPTIONS=detect_leaks=0)
    job_test(second_copies 4 4 "SecondCopy.*" LATECOMER_TRANSPORT=libfabric:net LATECOMER_SCRIPTS=long
             LATECOMER_TIMEOUT=8 ASAN_OPTIONS=detect_leaks=0)
  endif()
  job_test(late_writes 4 4 "All/*" LATECOMER_TRANSPORT=libfabric:net LATECOMER_PIECE_BYTES=32768
           ASAN_OPTIONS=detect_leaks=0)
  job_test(late_writes_of_a_stripe 4 4 "All/*" LATECOMER_TRANSPORT=libfabric:net LATECOMER_PIECE_BYTES=32768
           LATECOMER_ENGINES=2 ASAN_OPTIONS=detect_leaks=0)

  add_executable(takes_test job.cpp takes_test.cpp)
  set_target_properties(takes_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(takes_test PRIVATE latecomer lc_net lc_protocol lc_test_support GTest::gmock
                                           GTest::gtest_main)
  add_dependencies(runtime_test takes_test)  # So that the tsan preset builds it.
  set(program takes_test)
  foreach(case RanksAndNotEnginesVerifyASteadyStep DamageToAnAddend DamageToAResult DamageToAHalo
               AHolderPauses AHolderIsStopped AHolderDies)
    job_test(takes.${case} 4 2 Takes.${case} LATECOMER_TRANSPORT=libfabric:net LATECOMER_PIECE_BYTES=32768
             LATECOMER_DISABLE=slow-link-packing,slow-relief ASAN_OPTIONS=detect_leaks=0)
  endforeach()
  set(program runtime_test)
endif()
job_test(deadline_one_node 4 1 "Deadline.*")
job_test(deadline_two_nodes 4 2 "Deadline.*")
job_test(deadline_stopped 4 2 "StoppedPastDeadline.*" LATECOMER_WAIT_FOR_STOPPED=1 LATECOMER_TIMEOUT=4s)
job_test(float_traps 4 3 "FloatTraps.*")
foreach(nodes 1 2)
  job_test(buffer_order_${nodes} 4 ${nodes} "BufferOrder.*:VanishingInputs.*")
  job_test(callers_${nodes} 2 ${nodes} "Callers.*")
endforeach()
target_sources(runtime_test PRIVATE sums_of_terms_test.cpp)
job_test(sums_of_terms_one_node 3 1 "SumsOfTerms.*")
job_test(sums_of_terms 5 3 "SumsOfTerms.*")
target_sources(runtime_test PRIVATE slow_inputs_test.cpp)
job_test(slow_inputs 4 2 "SlowInputs.*")
target_sources(runtime_test PRIVATE checkpoints_test.cpp)
job_test(checkpoints_one_node 4 1 "Checkpoints.*")
job_test(checkpoints 6 3 "Checkpoints.*" LATECOMER_SWITCH=0=p.a,1=p.b,2=p.a)
job_test(checkpoints_on_ragged_nodes 5 3 "Checkpoints.*")
target_sources(runtime_test PRIVATE block_calls_test.cpp)
job_test(block_calls_one_node 3 1 "BlockCalls.*")
job_test(block_calls 5 3 "BlockCalls.*")
job_test(block_calls_without_crates 5 3 "BlockCalls.*" LATECOMER_DISABLE=merged-messages)
job_test(shared_work 2 1 "SharedWork.*")
job_test(fallback_to_tcp 14 2 "Fallback.*" LATECOMER_TRANSPORT=auto ASAN_OPTIONS=detect_leaks=0)
job_test(altered_create 4 2 "AlteredCreate.*")
job_test(nested_creates 6 3 "NestedCreates.*")
target_sources(runtime_test PRIVATE families_test.cpp rivals_test.cpp split_order_test.cpp)
job_test(families_one_node 4 1 "*Families.*")
job_test(families 6 3 "*Families.*")
job_test(family_with_a_death 5 3 "Bereaved.*")
target_sources(runtime_test PRIVATE other_communicators_test.cpp)
job_test(mismatch_after_idleness 8 4 "BesideOthers.CallsThatDiffer*")
job_test(late_shrink 4 4 "BesideOthers.AShrink*")
job_test(rivals 3 1 "Rivals.*")
job_test(count_lists_one_node 3 1 "CountLists.*")
job_test(count_lists 3 3 "CountLists.*")
job_test(split_order_one_node 2 1 "SplitOrder.*")
job_test(split_order 3 2 "SplitOrder.*")
job_test(owner_lost_in_a_split 3 1 "LostOwner.ASplit*")
job_test(owner_lost_in_a_create 2 1 "LostOwner.ACreate*")
job_test(owners_descriptor_reused 2 1 "LostOwner.AFile*")
job_test(packing_by_ranks 12 3 "Packing.*")
job_test(packing_by_engines 3 3 "Packing.*")
job_test(scripted_packing 3 3 "Packing.ALateInput*:ScriptedPacking.*" LATECOMER_SCRIPTS=long
         LATECOMER_DISABLE=slow-link-packing)
job_test(direct_folds 6 3 "DirectFolds.*" LATECOMER_PIECE_BYTES=8192)
foreach(nodes 1 2)
  math(EXPR ranks "33 * ${nodes}")
  add_test(NAME runtime.domain_folds_${nodes}
           COMMAND latecomer_cli run -n ${ranks} --emulate-nodes ${nodes} --bind none --
                   $<TARGET_FILE:${program}> --gtest_brief=1 --gtest_filter=DomainFolds.*)
  set_tests_properties(runtime.domain_folds_${nodes} PROPERTIES LABELS runtime TIMEOUT 600 PROCESSORS 4)
endforeach()
job_test(io_threads 6 2 "IoThreads.*")
set_tests_properties(runtime.io_threads PROPERTIES SKIP_REGULAR_EXPRESSION "SKIPPED")
job_test(straggler 6 3 "*/Straggler.NeedNotComplete*" LATECOMER_PIECE_BYTES=16384)
job_test(straggler_by_forecast 6 3 "*/Straggler.MakesTheResults*" LATECOMER_PIECE_BYTES=16384
         LATECOMER_DISABLE=straggler-claims)
job_test(straggler_claims 9 3 "*/Straggler.MayBeAnother*" LATECOMER_PIECE_BYTES=16384)
job_test(straggler_alone_on_its_node 3 3 "*/Straggler.MakesTheResults*" LATECOMER_PIECE_BYTES=16384)
job_test(paths 48 16 "Late/Paths.*" LATECOMER_ROW_NODES=4 LATECOMER_TREE_RADIX=4 LATECOMER_PIECE_BYTES=32768)

add_test(NAME runtime.full_dev_shm
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/with_full_dev_shm.sh $<TARGET_FILE:latecomer_cli> run -n 4
                 --emulate-nodes 2 -- $<TARGET_FILE:runtime_test> --gtest_filter=*FromAnyBuffer)
set_tests_properties(runtime.full_dev_shm PROPERTIES LABELS runtime TIMEOUT 600 SKIP_RETURN_CODE 77)

# Sanitizers keep freed memory, and shadow the rest.
if(NOT LATECOMER_SANITIZE)
  job_test(resources_one_node 4 1 "Resources.*")
  job_test(resources_two_ranks_a_node 6 3 "Resources.*")
  job_test(resources_one_rank_a_node 3 3 "Resources.*")
  job_test(huge 3 2 "Huge.*")
  add_test(NAME runtime.long_backlog
           COMMAND latecomer_cli run -n 2 --bind none -- $<TARGET_FILE:${program}> --gtest_filter=LongBacklog.*)
  set_tests_properties(runtime.long_backlog PROPERTIES LABELS "runtime;serial" TIMEOUT 120 RUN_SERIAL ON)
  job_test(too_many_ranks_to_exchange 129 1 "CppApi.*")
  job_test(long_halo_lists 3 2 "LongHaloLists.*")
  job_test(fibres 2 1 "Fibres.*")
  job_test(small_stack 3 2 "SmallStack.*")
  job_test(fork 4 2 "Fork.*:ForkOrder.*")
  # A fold whose result is thrown away may race with the reuse of its input.
  job_test(reused_buffers 4 3 "ReusedBuffers.*")
  if(LATECOMER_HAS_LIBFABRIC IN_LIST net_definitions)
    job_test(reused_buffers_over_libfabric 3 3 "ReusedBuffers.*" LATECOMER_TRANSPORT=libfabric:net)
  endif()

  add_executable(reconnect_test job.cpp reconnect_test.cpp)
  set_target_properties(reconnect_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(reconnect_test PRIVATE latecomer lc_baselines lc_test_support GTest::gmock
                                               GTest::gtest_main)
  set(program reconnect_test)
  job_test(baselines_reconnect 4 2 "*/Reconnect.*")
  job_test(baselines_reconnect_lone_ranks 2 2 "*/Reconnect.*")
  job_test(crowded_connections 6 3 "CrowdedHalos.*" LATECOMER_TRANSPORT=tcp LATECOMER_TIMEOUT=30)
  set(all_send LATECOMER_SCRIPTS=long LATECOMER_PACING=off)
  set(first_sends LATECOMER_SCRIPTS=long LATECOMER_PACING=64K)
  job_test(scripted_connections_of_all 6 3 "*/ScriptedSums.Every*" ${all_send})
  job_test(scripted_connections_of_first 6 3 "*/ScriptedSums.Only*" ${first_sends})
  job_test(scripted_reconnect_another_rank 4 2 "*/ScriptedSums.*AnotherRank*" ${all_send})
  job_test(scripted_reconnect_first_rank 4 2 "*/ScriptedSums.*OfTheFirstRank*" ${first_sends})
  job_test(baselines_reconnect_a_stripe 4 2 "*/ReconnectAStripe.*" LATECOMER_ENGINES=2
           LATECOMER_PIECE_BYTES=32768 LATECOMER_DISABLE=io-threads)

  set(program exit_after_free_test)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE latecomer)
  job_test(exit_after_free 2 2 "*")
  job_test(exit_without_free 2 2 "*" LC_TEST_WITHOUT_FREE=1)

  add_executable(lost_datagrams_test job.cpp lost_datagrams_test.cpp)
  set_target_properties(lost_datagrams_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(lost_datagrams_test PRIVATE latecomer lc_test_support GTest::gmock GTest::gtest_main)
  set(program lost_datagrams_test)
  job_test(lost_datagrams 5 3 "LostDatagrams.*" LATECOMER_TRANSPORT=tcp)
  job_test(readers 6 3 "Readers.*" LATECOMER_TRANSPORT=tcp)
  job_test(lost_parcels 5 3 "LostParcels.*" LATECOMER_DISABLE=merged-messages LATECOMER_TRANSPORT=tcp)
  job_test(lost_crates 5 3 "LostCrates.*" LATECOMER_TRANSPORT=tcp)
  job_test(crowded_lost_crates 5 3 "LostCrates.*" LATECOMER_TRANSPORT=tcp LATECOMER_TIMEOUT=30)
  job_test(lost_vote 2 2 "LostVote.*" LATECOMER_TRANSPORT=tcp)

  set(program traffic_test)
  add_executable(${program} job.cpp ${program}.cpp)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(${program} PRIVATE latecomer lc_test_support GTest::gmock GTest::gtest_main)
  set(patient LATECOMER_TRANSPORT=tcp LATECOMER_TIMEOUT=30 LATECOMER_PATH_SETUP=25)
  job_test(crowded_traffic 66 33 "Traffic.OfCrowded*" ${patient})
  job_test(crowded_traffic_of_more_ranks 165 33 "Traffic.OfCrowded*:Traffic.OfAGather*" ${patient})
  job_test(traffic_of_datagrams 6 3 "Traffic.OfDatagrams*" ${patient} LATECOMER_DISABLE=merged-messages)

  # The sanitizers' own locks do not outlast a fork beside other threads.
  if(NOT LATECOMER_SANITIZE)
    set(program fork_beside_sockets_test)
    add_executable(${program} ${program}.c)
    target_compile_definitions(${program} PRIVATE _GNU_SOURCE)
    target_link_libraries(${program} PRIVATE latecomer Threads::Threads)
    job_test(fork_beside_sockets 2 2 "*" LATECOMER_TRANSPORT=tcp)
  endif()

  add_executable(missed_script_test job.cpp missed_script_test.cpp)
  set_target_properties(missed_script_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(missed_script_test PRIVATE latecomer lc_test_support GTest::gmock GTest::gtest_main)
  set(program missed_script_test)
  job_test(missed_script 4 2 "*" LATECOMER_SCRIPTS=short,long LATECOMER_TRANSPORT=tcp LATECOMER_PACING=off
           LATECOMER_PIECE_BYTES=8192 LATECOMER_TIMEOUT=10)

  add_executable(exhaustion_test exhaustion_test.cpp)
  set_target_properties(exhaustion_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(exhaustion_test PRIVATE latecomer lc_test_support lc_watchdog GTest::gmock
                                                GTest::gtest_main)
  set(program exhaustion_test)
  job_test(exhaustion_alone 1 1 "Exhaustion.*")
  job_test(exhaustion_one_node 2 1 "Exhaustion.*")
  job_test(exhaustion_two_nodes 3 2 "Exhaustion.*")
  job_test(exhaustion_at_every_allocation 3 2 "Exhaustion.InTheCaller:Exhaustion.InTheEngine"
           LATECOMER_INTERNAL_STEPS=1)

  add_executable(failed_allocation_test failed_allocation_test.cpp job.cpp)
  set_target_properties(failed_allocation_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(failed_allocation_test PRIVATE latecomer lc_bootstrap lc_protocol lc_test_support
                                                       GTest::gmock GTest::gtest_main)
  target_include_directories(failed_allocation_test SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
  set(program failed_allocation_test)
  job_test(failed_allocation_one_node 3 1 "*")
  job_test(failed_allocation_two_nodes 4 2 "*")
  job_test(failed_allocation_lone_ranks 3 3 "*")

  add_executable(steady_step_test job.cpp steady_step_test.cpp)
  set_target_properties(steady_step_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(steady_step_test PRIVATE latecomer lc_base lc_test_support GTest::gmock GTest::gtest_main)
  set(program steady_step_test)
  job_test(steady_step_one_node 4 1 "-FixedPlans.*")
  job_test(steady_step_tcp 4 2 "-FixedPlans.*")
  job_test(steady_step_lone_ranks 4 4 "-FixedPlans.*")
  job_test(steady_step_fixed_plans 2 2 "FixedPlans.*" LATECOMER_PIECE_BYTES=262144 LATECOMER_TREE_RADIX=2)
  if(LATECOMER_HAS_LIBFABRIC IN_LIST net_definitions)
    job_test(steady_step_libfabric 4 2 "-FixedPlans.*" LATECOMER_TRANSPORT=libfabric:net LATECOMER_PIECE_BYTES=32768)
    job_test(steady_step_stripes 4 2 "-FixedPlans.*" LATECOMER_TRANSPORT=libfabric:net LATECOMER_PIECE_BYTES=32768
             LATECOMER_ENGINES=2)
  endif()

  # The tests set the limits themselves.
  set(program runtime_test)
  job_test(limits_one_node 32 1 "Limits.*")
  job_test(limits_two_nodes 16 2 "Limits.*")
endif()
lc_test(spinner SOURCES spinner_test.cpp LINKS lc_core_budget)
