lc_component(core_budget SOURCES core_budget.cpp)
pkg_check_modules(HWLOC REQUIRED IMPORTED_TARGET GLOBAL hwloc)
lc_component(domains SOURCES domains.cpp LINKS lc_engine PkgConfig::HWLOC)
lc_component(watchdog SOURCES interface_counter.cpp kernel_probes.cpp process_state.cpp watchdog.cpp
                              watchdog_priority.cpp fork.cpp fork_heartbeats.cpp start_watch.cpp
                      LINKS lc_bootstrap lc_recovery lc_net)

add_library(latecomer SHARED
  api_blocks.cpp
  api_checkpoints.cpp
  api_collectives.cpp
  api_communicators.cpp
  api_errors.cpp
  api_exit.cpp
  api_local.cpp
  arena.cpp
  arguments.cpp
  block_calls.cpp
  buffer_table.cpp
  checkpoints/calls.cpp
  checkpoints/plan.cpp
  checkpoints/store.cpp
  checkpoints/strays.cpp
  comm_driver.cpp
  communicator.cpp
  communicator_buffers.cpp
  communicator_failure.cpp
  communicator_waiting.cpp
  create_exchange.cpp
  failure_monitor.cpp
  fortran/api.cpp
  fortran/array.cpp
  fortran/collective.cpp
  fortran/output.cpp
  fortran/span.cpp
  group.cpp
  history.cpp
  idle_hook.cpp
  input_stager.cpp
  io_thread.cpp
  landings.cpp
  lifecycle.cpp
  link_survey.cpp
  local_files.cpp
  process.cpp
  progress_engine.cpp
  progress_engine_flushing.cpp
  progress_engine_naps.cpp
  progress_engine_receiving.cpp
  progress_engine_sending.cpp
  queued_input.cpp
  rejoin.cpp
  request.cpp
  result_copier.cpp
  scripts/comm_player.cpp
  scripts/comm_player_parcels.cpp
  scripts/datagram_carrier.cpp
  scripts/exchanges.cpp
  scripts/frame_carrier.cpp
  scripts/losses.cpp
  scripts/piece_stager.cpp
  scripts/players.cpp
  scripts/slot_carrier.cpp
  scripts/slot_carrier_notes.cpp
  scripts/staging_turns.cpp
  stages.cpp
  staging_breaks.cpp
  sums_of_terms.cpp
  trace.cpp
  trace_folder.cpp
  trimmer.cpp
  unacknowledged_sends.cpp
  failure_text.cpp)
target_include_directories(latecomer PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_definitions(latecomer PRIVATE LATECOMER_VERSION="${PROJECT_VERSION}")
target_link_libraries(latecomer PRIVATE lc_bootstrap lc_core_budget lc_domains lc_shm lc_slots lc_status lc_watchdog
                                        ${CMAKE_DL_LIBS})
target_link_options(latecomer PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# Threads and exit handlers of ours may outlast a dlclose.
target_link_options(latecomer PRIVATE LINKER:-z,nodelete)
set_target_properties(latecomer PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
