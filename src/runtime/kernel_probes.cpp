#include "runtime/kernel_probes.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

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

bool KernelProbes::probe(uint32_t node, net::Rail rail, Sockets& sockets) const {
  if (sockets.empty()) {
    Sockets all;
    for (JobRank rank = 0; rank < roster_.cards.size(); ++rank) {
      if (roster_.node_of[rank] == node && is_needed_(rank)) all.try_emplace(rank);
    }
    sockets = std::move(all);
  }
  bool answered = true;
  for (auto& [rank, socket] : sockets) {
    // A process that speaks is not stopped. It may be another job's, which has taken the port.
    answered &= net::queued_in_kernel(socket.get(), SIOCINQ) == 0 &&
                net::is_established(socket.get()) &&
                net::queued_in_kernel(socket.get(), SIOCOUTQ) == 0;
    if (net::is_over(socket.get())) socket = connect_to(rank, rail);
  }
  if (!answered) return false;
  constexpr std::array<std::byte, 1> kProbe{};
  for (const auto& [rank, socket] : sockets) net::send_some(socket.get(), kProbe);
  return true;
}

Fd KernelProbes::connect_to(JobRank rank, net::Rail rail) const {
  const net::Rails& rails = roster_.rails;
  if (!rails.reaches(rank, rail)) return {};
  const net::Endpoint listener = net::decode_tcp_address(roster_.cards[rank].transport).stream;
  return net::connect_tcp(rails.locate(rank, rail, listener), {}, rails.ip(rail)).socket;
}

}  // namespace lc::runtime
