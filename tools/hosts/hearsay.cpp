#include "hosts/hearsay.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "net/socket.hpp"

namespace lc::hosts {

void Hearsay::handle(const Peers& peers) {
  for (const Rendezvous& peer : peers.daemons) {
    if (std::ranges::count(peers_, peer.address, &Rendezvous::address) == 0) peers_.push_back(peer);
  }
}

void Hearsay::tell_peers(uint64_t own_name) {
  constexpr size_t kMostAtOnce = 16;
  const Fd socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const Bytes text = to_bytes(HeardOf{own_name});
  for (size_t i = 0; i < std::min(peers_.size(), kMostAtOnce); ++i) {
    const Rendezvous& peer = peers_[(own_name + told_++) % peers_.size()];
    const sockaddr_in to = net::to_sockaddr(peer.address);
    ::sendto(socket.get(), text.data(), text.size(), 0, reinterpret_cast<const sockaddr*>(&to),
             sizeof to);
  }
}

std::optional<HeardOf> Hearsay::take(net::Endpoint own) {
  try {
    if (!socket_) socket_ = net::bind_udp(own.ip, {own.port, own.port});
  } catch (const Error&) {
    return std::nullopt;
  }
  std::array<std::byte, sizeof(HeardOf)> text{};
  if (::recv(socket_.get(), text.data(), text.size(), 0) < 0) return std::nullopt;
  return from_bytes<HeardOf>(text);
}

}  // namespace lc::hosts
