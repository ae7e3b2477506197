#pragma once

#include <sys/socket.h>

namespace lc::test {

inline bool is_datagram_socket(int socket) {
  int type = 0;
  socklen_t size = sizeof type;
  return ::getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == SOCK_DGRAM;
}

}  // namespace lc::test
