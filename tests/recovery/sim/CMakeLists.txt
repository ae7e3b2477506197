find_package(CLI11 REQUIRED)

add_executable(fault_sim checker.cpp draws.cpp main.cpp network.cpp node.cpp node_players.cpp node_ranks.cpp
                         open_operation.cpp process.cpp scarce_memory.cpp scenario.cpp scenario_text.cpp
                         scheduler.cpp shrink_checker.cpp stalling.cpp values.cpp world.cpp)
set_target_properties(fault_sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(fault_sim PRIVATE lc_engine lc_recovery lc_script lc_test_data lc_test_support CLI11::CLI11)

# For ../plant_bugs.py, which links it again.
file(GENERATE OUTPUT ${PROJECT_BINARY_DIR}/tests/fault_sim.inputs CONTENT
     "$<TARGET_OBJECTS:fault_sim>;$<TARGET_FILE:lc_engine>;$<TARGET_FILE:lc_recovery>;$<TARGET_FILE:lc_script>;\
$<TARGET_FILE:lc_test_data>;$<TARGET_FILE:lc_test_support>;$<TARGET_FILE:lc_protocol>;$<TARGET_FILE:lc_sum>;\
$<TARGET_FILE:lc_checksum>;$<TARGET_FILE:lc_base>;${HIGHWAY_LDFLAGS};${LATECOMER_SODIUM};${MPFR_LDFLAGS}")

# Sanitizers slow it down tenfold and more.
if(LATECOMER_SANITIZE)
  target_compile_definitions(fault_sim PRIVATE LATECOMER_SANITIZED)
  set(seeds 1000)
  set(nodes 64)
else()
  set(seeds 20000)
  set(nodes 250)
endif()
add_test(NAME recovery.seeds COMMAND fault_sim --seeds ${seeds} --threads 4)
# A seed runs on one thread, so there is no more to find than state that seeds share by mistake.
if(LATECOMER_SANITIZE MATCHES thread)
  set_tests_properties(recovery.seeds PROPERTIES LABELS recovery PROCESSORS 4)
  return()
endif()
math(EXPR stall_seeds "${seeds} / 4")
add_test(NAME recovery.stalls COMMAND fault_sim --stalls --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.starved COMMAND fault_sim --starved --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.paused_again COMMAND fault_sim --paused-again --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.local COMMAND fault_sim --local --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.straggler COMMAND fault_sim --straggler --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.shares COMMAND fault_sim --shares --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.claims COMMAND fault_sim --claims --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.butterfly COMMAND fault_sim --butterfly --local --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.slices COMMAND fault_sim --butterfly --slices --local --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.long_results COMMAND fault_sim --long --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.path_setup COMMAND fault_sim --path-setup --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.scarce_memory COMMAND fault_sim --scarce-memory --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.queued COMMAND fault_sim --queued 80 --seeds 200 --threads 4)
add_test(NAME recovery.queued_cut COMMAND fault_sim --queued 110 --cut --seeds 200 --threads 4)
add_test(NAME recovery.queued_pair COMMAND fault_sim --queued 80 --pair --seeds 200 --threads 4)
add_test(NAME recovery.queued_unevenly COMMAND fault_sim --queued 180 --uneven --seeds 200 --threads 4)
add_test(NAME recovery.shrinks COMMAND fault_sim --shrink --seeds ${stall_seeds} --threads 4)
add_test(NAME recovery.queued_shrinks COMMAND fault_sim --shrink --queued 200 --seeds 200 --threads 4)
# Doubles cost several times as much to draw and to check.
math(EXPR doubles_seeds "${seeds} / 20")
function(doubles_test name)
  add_test(NAME recovery.${name} COMMAND fault_sim --doubles --seeds ${doubles_seeds} --threads 4 ${ARGN})
  set_tests_properties(recovery.${name} PROPERTIES LABELS recovery PROCESSORS 4)
endfunction()
doubles_test(doubles)
doubles_test(doubles_with_a_straggler --straggler)
doubles_test(doubles_with_shares --shares)
doubles_test(doubles_with_claims --claims)
doubles_test(doubles_in_slices --butterfly --slices --local)
doubles_test(doubles_in_long_results --long)
function(scripts_test name seeds)
  add_test(NAME recovery.${name} COMMAND fault_sim --scripts --seeds ${seeds} --threads 4 ${ARGN})
  set_tests_properties(recovery.${name} PROPERTIES LABELS recovery PROCESSORS 4)
endfunction()
math(EXPR script_seeds "${seeds} / 10")
scripts_test(scripts ${stall_seeds})
scripts_test(scripts_with_local_completion ${script_seeds} --local)
scripts_test(scripts_with_long_results ${script_seeds} --long)
scripts_test(scripts_beside_a_stragglers_scalars ${script_seeds} --long --straggler)
scripts_test(parcels ${script_seeds} --parcels)
scripts_test(parcels_with_local_completion ${doubles_seeds} --parcels --local)
# Its bursts of vectors fill the window.
scripts_test(scripts_with_shares ${doubles_seeds} --shares)
scripts_test(scripts_with_doubles ${doubles_seeds} --doubles)
# Only the jobs of --shares have a piece for each node of a row.
scripts_test(stepping_out ${doubles_seeds} --step-out --shares)
scripts_test(stepping_out_with_doubles ${doubles_seeds} --step-out --shares --doubles --local)
function(stalling_test name seeds)
  add_test(NAME recovery.${name} COMMAND fault_sim --stalling --seeds ${seeds} --threads 4 ${ARGN})
  set_tests_properties(recovery.${name} PROPERTIES LABELS recovery PROCESSORS 4)
endfunction()
stalling_test(stalling_machines ${doubles_seeds})
stalling_test(recorded_stalls 8 --nodes ${nodes} --ranks-per-node 4)
# A seed that once failed, and its job in further interleavings, since those move with the code.
# ../plant_bugs.py checks that the last two still reach their cases.
function(pinned_seed name seed)
  add_test(NAME recovery.${name}
           COMMAND fault_sim --like ${seed} --first ${seed} --seeds 200 --threads 4 ${ARGN})
endfunction()
pinned_seed(reset_during_a_pause 18294)
pinned_seed(cut_while_all_lanes_are_paused 5250796)
pinned_seed(cut_that_nobody_ran_to_see 12056526)
pinned_seed(last_free_after_a_pause 91000592 --local)
add_test(NAME recovery.large_jobs COMMAND fault_sim --nodes ${nodes} --seeds 8 --threads 4)
add_test(NAME recovery.large_and_queued COMMAND fault_sim --queued 80 --nodes ${nodes} --seeds 4 --threads 4)
set_tests_properties(recovery.large_and_queued recovery.seeds recovery.stalls recovery.starved recovery.large_jobs
                     recovery.cut_that_nobody_ran_to_see recovery.scarce_memory
                     recovery.cut_while_all_lanes_are_paused recovery.path_setup recovery.queued
                     recovery.queued_cut recovery.queued_pair recovery.queued_unevenly recovery.local
                     recovery.straggler recovery.claims recovery.last_free_after_a_pause
                     recovery.long_results recovery.shares recovery.paused_again
                     recovery.reset_during_a_pause recovery.butterfly recovery.shrinks
                     recovery.queued_shrinks recovery.slices
                     PROPERTIES LABELS recovery PROCESSORS 4)
