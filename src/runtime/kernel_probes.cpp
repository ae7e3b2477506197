#include "runtime/kernel_probes.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "net/socket.hpp"
#include "net/tcp_transport.hpp"

namespace lc::runtime {

std::optional<Time> KernelProbes::poll(uint32_t node, Time now) {
  Node& state = nodes_[node];
  const Time before = std::exchange(state.polled_at, now);
  bool answered = false;
  for (const net::Rail rail : roster_.rails.own())
    answered |= probe(node, rail, state.sockets[rail]);
  return answered ? std::optional(before) : std::nullopt;
}

bool KernelProbes::probe(uint32_t node, net::Rail rail, std::vector<Fd>& sockets) const {
  const auto has_answered = [](const Fd& socket) {
    return net::is_established(socket.get()) && net::queued_in_kernel(socket.get(), SIOCOUTQ) == 0;
  };
  if (sockets.empty()) {
    sockets = connect_to(node, rail);
    return false;
  }
  if (!std::ranges::all_of(sockets, has_answered)) return false;
  constexpr std::array<std::byte, 1> kProbe{};
  for (const Fd& socket : sockets) net::send_some(socket.get(), kProbe);
  return true;
}

std::vector<Fd> KernelProbes::connect_to(uint32_t node, net::Rail rail) const {
  const net::Rails& rails = roster_.rails;
  std::vector<Fd> sockets;
  for (JobRank rank = 0; rank < roster_.cards.size(); ++rank) {
    if (roster_.node_of[rank] != node) continue;
    const net::Endpoint listener = net::decode_tcp_address(roster_.cards[rank].transport).stream;
    sockets.push_back(
        rails.reaches(rank, rail)
            ? net::connect_tcp(rails.locate(rank, rail, listener), {}, rails.ip(rail)).socket
            : Fd());
  }
  return sockets;
}

}  // namespace lc::runtime
