#include "runtime/kernel_probes.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "net/socket.hpp"
#include "net/tcp_transport.hpp"

namespace lc::runtime {

std::optional<Time> KernelProbes::poll(uint32_t node, Time now) {
  Node& state = nodes_[node];
  const auto has_answered = [](const Fd& socket) {
    return net::is_established(socket.get()) && net::queued_in_kernel(socket.get(), SIOCOUTQ) == 0;
  };
  const Time before = std::exchange(state.polled_at, now);
  if (state.sockets.empty()) {
    state.sockets = connect_to(node);
    return std::nullopt;
  }
  if (!std::ranges::all_of(state.sockets, has_answered)) return std::nullopt;
  constexpr std::array<std::byte, 1> kProbe{};
  for (const Fd& socket : state.sockets) net::send_some(socket.get(), kProbe);
  return before;
}

std::vector<Fd> KernelProbes::connect_to(uint32_t node) const {
  const uint32_t own_ip = roster_.cards[roster_.self].control.ip;
  std::vector<Fd> sockets;
  for (JobRank rank = 0; rank < roster_.cards.size(); ++rank) {
    if (roster_.node_of[rank] != node) continue;
    const net::Endpoint listener = net::decode_tcp_address(roster_.cards[rank].transport).stream;
    sockets.push_back(net::connect_tcp(listener, {}, own_ip).socket);
  }
  return sockets;
}

}  // namespace lc::runtime
