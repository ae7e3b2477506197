# The archive is preferred, so that the preloadable library brings no dependency into a program.
pkg_check_modules(SODIUM REQUIRED libsodium)
find_library(LATECOMER_SODIUM NAMES libsodium.a sodium HINTS ${SODIUM_LIBRARY_DIRS} REQUIRED)

lc_component(net
  SOURCES auth.cpp checksum.cpp datagram_seal.cpp datagram_socket.cpp endpoint.cpp express_lane.cpp
          frames.cpp handshake.cpp poller.cpp send_throttle.cpp socket.cpp tcp_channel.cpp
          tcp_connector.cpp tcp_dialer.cpp tcp_relay.cpp tcp_transport.cpp transport.cpp
  LINKS lc_base ${LATECOMER_SODIUM})
target_include_directories(lc_net PRIVATE ${SODIUM_INCLUDE_DIRS})
# Keeps our copy of libsodium out of the way of a program's own.
target_link_options(lc_net INTERFACE LINKER:--exclude-libs,libsodium.a)

# Only xxHash's header is used.
pkg_check_modules(XXHASH REQUIRED libxxhash>=0.8)
function(add_xxh3 instruction_set)
  add_library(lc_xxh3_${instruction_set} OBJECT xxh3.cpp)
  target_include_directories(lc_xxh3_${instruction_set} SYSTEM PRIVATE ${XXHASH_INCLUDE_DIRS})
  target_compile_definitions(lc_xxh3_${instruction_set} PRIVATE LC_XXH3_NAME=xxh3_${instruction_set})
  target_compile_options(lc_xxh3_${instruction_set} PRIVATE ${ARGN})
  target_sources(lc_net PRIVATE $<TARGET_OBJECTS:lc_xxh3_${instruction_set}>)
endfunction()
add_xxh3(baseline)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_xxh3(avx2 -mavx2)
  add_xxh3(avx512f -mavx512f)
endif()

# Only the headers are needed: the library is loaded if and when it is asked for.
pkg_check_modules(LIBFABRIC libfabric>=1.11)
target_sources(lc_net PRIVATE fabric/link.cpp)
if(LIBFABRIC_FOUND)
  target_sources(lc_net PRIVATE fabric/library.cpp fabric/port.cpp fabric/transport.cpp)
  target_include_directories(lc_net SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
  target_link_libraries(lc_net PRIVATE ${CMAKE_DL_LIBS})
  target_compile_definitions(lc_net PUBLIC LATECOMER_HAS_LIBFABRIC)
endif()
