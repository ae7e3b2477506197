#include "net/loss_counter.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace lc::net {

bool LossCounter::look(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  const int64_t lost =
      int64_t{std::exchange(resent_, info.tcpi_total_retrans)} - info.tcpi_dsack_dups;
  return lost > std::exchange(lost_, std::max(lost, lost_));
}

}  // namespace lc::net
