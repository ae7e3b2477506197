lc_component(net
  SOURCES auth.cpp cipher.cpp datagram_copies.cpp datagram_seal.cpp datagram_socket.cpp deferred_io.cpp
          endpoint.cpp express_lane.cpp frames.cpp handshake.cpp loss_counter.cpp path_test.cpp
          packet_limit.cpp poller.cpp rail_shares.cpp rails.cpp send_throttle.cpp
          socket.cpp socket_write.cpp tcp_address.cpp tcp_channel.cpp tcp_channel_health.cpp tcp_connector.cpp
          tcp_dialer.cpp tcp_rails.cpp tcp_relay.cpp tcp_transport.cpp
          tcp_transport_datagrams.cpp tcp_transport_health.cpp transport.cpp rdma_cards.cpp transport_trial.cpp
  LINKS lc_checksum ${LATECOMER_SODIUM})
target_include_directories(lc_net PRIVATE ${SODIUM_INCLUDE_DIRS})

# Only the headers are needed: the library is loaded if and when it is asked for.
pkg_check_modules(LIBFABRIC libfabric>=1.11)
target_sources(lc_net PRIVATE fabric/detour.cpp fabric/grants.cpp fabric/inbox.cpp
                              fabric/link_keeping.cpp fabric/link_receiving.cpp fabric/link_sending.cpp
                              fabric/registry.cpp fabric/seals.cpp fabric/transport.cpp
                              fabric/transport_health.cpp fabric/sendings.cpp)
if(LIBFABRIC_FOUND)
  target_sources(lc_net PRIVATE fabric/domain.cpp fabric/library.cpp fabric/port.cpp
                                fabric/private_copy.cpp)
  target_include_directories(lc_net SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
  target_link_libraries(lc_net PRIVATE ${CMAKE_DL_LIBS})
  target_compile_definitions(lc_net PUBLIC LATECOMER_HAS_LIBFABRIC)
else()
  lc_left_out("RDMA and the libfabric transport" "pkg-config does not know libfabric 1.11 or later")
endif()
