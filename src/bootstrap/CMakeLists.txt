lc_component(bootstrap
  SOURCES caller_exchange.cpp cipher.cpp dial.cpp find_exchange.cpp hub.cpp identity.cpp
          interface.cpp link.cpp meeting.cpp messages.cpp poller.cpp rank_list.cpp reception.cpp
          rendezvous.cpp rendezvous_host.cpp tree_exchange.cpp variables.cpp
  LINKS lc_base lc_net)
pkg_check_modules(SODIUM REQUIRED libsodium)
target_include_directories(lc_bootstrap PRIVATE ${SODIUM_INCLUDE_DIRS})
