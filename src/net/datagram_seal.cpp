#include "net/datagram_seal.hpp"

#include <algorithm>

namespace lc::net {

bool ReplayWindow::admit(uint64_t counter) {
  if (counter > highest_) {
    seen_ <<= std::min<uint64_t>(counter - highest_, kWidth);
    highest_ = counter;
  }
  const uint64_t age = highest_ - counter;
  if (age >= kWidth || seen_[age]) return false;
  seen_[age] = true;
  return true;
}

ByteView DatagramSeal::seal(JobRank to, ByteView payload) {
  packet_.clear();
  WireWriter out(packet_);
  out.put(Mac{}, self_, peers_[to].sent++);
  out.put_raw(payload);
  std::ranges::copy(mac_for(to, packet_), packet_.begin());
  return packet_;
}

std::optional<DatagramSocket::Datagram> DatagramSeal::open(ByteView packet) {
  WireReader in(packet);
  const auto mac = in.get<Mac>();
  const auto from = in.get<JobRank>();
  const auto counter = in.get<uint64_t>();
  if (!in.ok() || !same_mac(mac, mac_for(self_, packet))) return std::nullopt;
  if (!peers_[from].received.admit(counter)) return std::nullopt;
  return DatagramSocket::Datagram{from, in.rest()};
}

Mac DatagramSeal::mac_for(JobRank to, ByteView packet) const {
  return compute_mac(key_, "datagram", {bytes_of(to), packet.subspan(sizeof(Mac))});
}

}  // namespace lc::net
