lc_component(bootstrap
  SOURCES address_trial.cpp attendance.cpp probes.cpp reachability.cpp
          call.cpp caller_exchange.cpp cipher.cpp dial.cpp find_exchange.cpp allgather_tree.cpp identity.cpp
          interface.cpp kept_port.cpp link.cpp discovery.cpp pmi_client.cpp pmi_exchange.cpp
          pmi_relay.cpp pmi_wire.cpp change_watcher.cpp rail_choice.cpp rank_list.cpp listener.cpp rendezvous.cpp rendezvous_host.cpp
          job_name.cpp lineup.cpp lone_rank.cpp marks.cpp marks_file.cpp mender.cpp rejoin_host.cpp rejoin_rendezvous.cpp rejoin_request.cpp
          ring_key.cpp secret.cpp stage.cpp stock.cpp strikes.cpp table.cpp tethers.cpp topology.cpp transport_choice.cpp tree_exchange.cpp variables.cpp vigil.cpp
  LINKS lc_base lc_net ${CMAKE_DL_LIBS})
target_include_directories(lc_bootstrap PRIVATE ${SODIUM_INCLUDE_DIRS})

# Only the headers: the library is loaded when a launcher offers it.
pkg_check_modules(PMIX pmix)
if(PMIX_FOUND)
  target_sources(lc_bootstrap PRIVATE pmix_exchange.cpp)
  target_include_directories(lc_bootstrap SYSTEM PRIVATE ${PMIX_INCLUDE_DIRS})
  target_compile_definitions(lc_bootstrap PRIVATE LATECOMER_HAVE_PMIX)
else()
  lc_left_out("Starting by PMIx, as lc_init does under Open MPI's mpirun (the shims need none)"
              "pkg-config does not know pmix")
endif()
