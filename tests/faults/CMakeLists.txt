find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter)

add_executable(fault_client client/call.cpp client/history.cpp client/load.cpp client/main.cpp
                            client/payload.cpp client/player.cpp client/process.cpp)
set_target_properties(fault_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(fault_client PRIVATE ${PROJECT_SOURCE_DIR}/tests
                                                ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(fault_client PRIVATE latecomer CLI11::CLI11 fmt::fmt
                                           nlohmann_json::nlohmann_json Threads::Threads ZLIB::ZLIB)
add_dependencies(fault_client latecomer_cli)

add_test(NAME faults.checker
         COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/check_test.py)
set_tests_properties(faults.checker PROPERTIES LABELS faults TIMEOUT 300
                                               ENVIRONMENT BUILD_FOLDER=${PROJECT_BINARY_DIR})

# Sanitized builds are slow, and play each scenario once.
set(faults 100)
if(LATECOMER_SANITIZE)
  set(faults 0)
endif()
# It judges deadlines.
add_test(NAME faults.real_processes
         COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/drive.py
                 --build ${PROJECT_BINARY_DIR} --faults ${faults})
set_tests_properties(faults.real_processes PROPERTIES LABELS "faults;serial;wide-lane" TIMEOUT 1800
                                                      RUN_SERIAL ON SKIP_RETURN_CODE 77)

function(drive_test name)
  add_test(NAME faults.${name} COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/drive.py
                                       --build ${PROJECT_BINARY_DIR} ${ARGN})
  set_tests_properties(faults.${name} PROPERTIES LABELS "faults;serial;wide-lane" TIMEOUT 600
                                                 RUN_SERIAL ON SKIP_RETURN_CODE 77)
endfunction()

if(NOT LATECOMER_SANITIZE)
  add_subdirectory(detection)

  set(on_request during_create bypassed_link)
  get_target_property(net_definitions lc_net INTERFACE_COMPILE_DEFINITIONS)
  if(LATECOMER_HAS_LIBFABRIC IN_LIST net_definitions)
    list(APPEND on_request over_libfabric)
    drive_test(stripes --only striped_loss striped_loss_of_the_main_engine striped_brief_pauses
               striped_rejoin striped_until_a_shrink)
    drive_test(rails_under_libfabric --only rail_fails_under_libfabric rail_of_a_striping_engine_fails)
  endif()
  drive_test(on_request --faults 9 --only ${on_request})
  drive_test(tcp_alone --only tcp_damaged_bytes tcp_one_reset tcp_all_reset tcp_silent_connections
             tcp_node_cut_off tcp_resets_and_a_kill tcp_node_cut_off_in_any_job)
  drive_test(deaf_neighbours --only false_accusers --seed 6)
  drive_test(paused_quorum --faults 20 --only paused_quorum)
  drive_test(bypassed_wide_link --faults 4 --only bypassed_wide_link)
  drive_test(paused_quorum_awaiting_a_rank --faults 8 --only paused_quorum_awaiting_a_rank)
  drive_test(paused_majority --faults 6 --only paused_majority)
  drive_test(small_results --faults 16 --only long_results pairwise_agreement)
  drive_test(frozen_quorum --faults 20 --only frozen_quorum)
  drive_test(narrowed_link --faults 6 --only narrowed_link narrowed_link_as_the_rest_stop)
  drive_test(last_heartbeat_in_a_queue --seed 9300088 --faults 6 --only narrowed_link_as_the_rest_stop)
  drive_test(local_completion --faults 8 --only local_loss local_loss_when_just_ready
             local_straggler_lost_when_just_ready local_straggler_lost_with_the_only_result
             local_straggler_cut_off_with_the_only_result local_inputs_overwritten_after_an_error)
  # A scenario's seed follows from its place in the list, so new ones go last.
  drive_test(mixed --only mixed_loss mixed_passing_faults mixed_straggler_among_passing_faults
             mixed_straggler_lost_when_just_ready mixed_kills_in_a_row mixed_one_node mixed_ulimits
             mixed_damaged_handshake mixed_damaged_window_scale mixed_sums_in_a_library_buffer)
  drive_test(commits_in_hand --faults 8 --only frozen_quorum_with_commits_in_hand)
  drive_test(shared_results_in_hand --faults 8 --only frozen_quorum_with_shared_results_in_hand)
  drive_test(quitters --only quitter_without_a_verdict quitter quitters_of_several_communicators
             quitter_and_a_loss_in_the_shrink quitter_that_shrinks_after_all)
  drive_test(full_size --parallel 8 --only rejoin_and_the_replaced_machine_returns rejoin_on_both_sides
             rejoin_beside_a_shrink rejoin_struck_again rejoin_in_vain rejoin_after_kills
             rejoin_without_restarts rejoin_refuses_a_stranger)
  drive_test(fast_paths --only quick_passing_faults lent_kills_in_a_row)
  drive_test(further_calls --parallel 2 --only further_calls_and_a_kill further_calls_and_a_pause
             further_calls_and_a_cut further_calls_and_bad_packets further_open_calls_and_a_paused_node
             further_open_calls_and_bad_packets)
  drive_test(links --parallel 7 --only link_with_small_mtu link_with_small_mtu_between_two
             link_without_tcp_and_half_its_datagrams link_without_tcp_and_with_gaps
             link_full_of_own_packets link_full_of_other_packets link_full_and_a_kill)
  drive_test(rails --parallel 5 --only rail_fails_for_good rail_after_rail_fails
             rail_and_all_others_are_cut rail_fails_and_a_node_is_lost rail_is_dead_in_a_rejoin)
  drive_test(switches --only switched_node_cut_off switched_loss_of_neighbours
             switched_witnesses_cut_off switched_replacement)

  # It judges no deadline, so it need not have the machine to itself.
  add_test(NAME faults.md_at_full_size
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/md_through_faults.py
                   --build ${PROJECT_BINARY_DIR})
  set_tests_properties(faults.md_at_full_size PROPERTIES LABELS faults TIMEOUT 600 PROCESSORS 4
                                                         SKIP_RETURN_CODE 77)
endif()
