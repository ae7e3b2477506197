#include "net/datagram_seal.hpp"

#include <algorithm>

namespace lc::net {
namespace {

Mac mac_of(const JobKey& key, ByteView packet) {
  return compute_quick_mac(key, packet.subspan(sizeof(Mac)));
}

}  // namespace

bool ReplayWindow::admit(uint64_t counter) {
  if (counter > highest_) {
    const uint64_t fresh = std::min<uint64_t>(counter - highest_, kWidth);
    for (uint64_t age = 0; age < fresh; ++age) seen_[(counter - age) % kWidth] = false;
    highest_ = counter;
  }
  if (highest_ - counter >= kWidth || seen_[counter % kWidth]) return false;
  seen_[counter % kWidth] = true;
  return true;
}

ByteView DatagramSeal::seal(JobRank to, ByteView payload) {
  Peer& peer = peers_[to];
  if (peer.sent == 0) peer.key = key_of(to);
  packet_.clear();
  WireWriter out(packet_);
  out.put(Mac{}, self_, peer.sent++);
  out.put_raw(payload);
  std::ranges::copy(mac_of(peer.key, packet_), packet_.begin());
  return packet_;
}

std::optional<DatagramSocket::Datagram> DatagramSeal::open(ByteView packet) {
  WireReader in(packet);
  const auto mac = in.get<Mac>();
  const auto from = in.get<JobRank>();
  const auto counter = in.get<uint64_t>();
  if (!in.ok() || !same_mac(mac, mac_of(own_key_, packet))) return std::nullopt;
  if (!peers_[from].received.admit(counter)) return std::nullopt;
  return DatagramSocket::Datagram{from, in.rest()};
}

std::optional<JobRank> DatagramSeal::addressee(ByteView packet) const {
  WireReader in(packet);
  const auto mac = in.get<Mac>();
  if (in.get<JobRank>() != self_ || !in.ok()) return std::nullopt;
  for (const auto& [rank, peer] : peers_) {
    if (peer.sent > 0 && same_mac(mac, mac_of(peer.key, packet))) return rank;
  }
  return std::nullopt;
}

JobKey DatagramSeal::key_of(JobRank receiver) const {
  return derive_key(key_, "datagram", {bytes_of(receiver)});
}

}  // namespace lc::net
