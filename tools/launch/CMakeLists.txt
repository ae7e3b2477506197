lc_component(launch
  SOURCES binding.cpp exit_statuses.cpp reaper.cpp launcher.cpp mpi_variables.cpp output_relay.cpp
          pmi_server.cpp child_process.cpp process_table.cpp rank_environment.cpp
          rejoin_server.cpp shutdown.cpp signals.cpp input_replay.cpp lost_output.cpp meeting.cpp
          rank_input.cpp canaries.cpp signal_merger.cpp pipe_keeper.cpp survey.cpp named_pipes.cpp
          unwaited_filters.cpp own_files.cpp command_text.cpp fuse_keeper.cpp ticket.cpp
          frozen_ranks.cpp inherited.cpp read_watch.cpp
  LINKS lc_bootstrap PkgConfig::HWLOC)
file(RELATIVE_PATH bin_to_lib ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
target_compile_definitions(lc_launch PRIVATE LATECOMER_BIN_TO_LIB="${bin_to_lib}")

add_library(latecomer-pmi MODULE pmi_library.cpp)
target_link_libraries(latecomer-pmi PRIVATE lc_bootstrap)
add_dependencies(lc_launch latecomer-pmi)
configure_file(latecomer-openmpi.conf ${PROJECT_BINARY_DIR}/lib/latecomer-openmpi.conf COPYONLY)
