#include "net/datagram_seal.hpp"

#include <algorithm>

namespace lc::net {
namespace {

static_assert(DatagramSeal::kOverheadBytes == sizeof(Mac) + CipherKey::kNonceBytes);

bool decrypt(const CipherKey& key, ByteView packet, std::span<std::byte> payload) {
  if (packet.size() < DatagramSeal::kOverheadBytes) return false;
  const ByteView sealed = packet.subspan(DatagramSeal::kOverheadBytes);
  return sealed.size() <= payload.size() &&
         key.decrypt(&packet[sizeof(Mac)], sealed, packet.data(), payload.data());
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

DatagramSeal::DatagramSeal(JobRank self, const JobKey& key, Cipher cipher)
    : self_(self),
      key_(key),
      cipher_(cipher),
      own_key_(key_of(self)),
      first_counter_(WireReader(random_nonce()).get<uint64_t>() / 2) {}

ByteView DatagramSeal::seal(JobRank to, ByteView payload) {
  Peer& peer = peers_[to];
  if (!peer.key) peer.key = key_of(to);
  const size_t bytes = kOverheadBytes + payload.size();
  packet_.resize(std::max(packet_.size(), bytes));
  RoomWriter(packet_).put(Mac{}, self_, first_counter_ + peer.sent++);
  peer.key->encrypt(&packet_[sizeof(Mac)], payload, packet_.data() + kOverheadBytes,
                    packet_.data());
  return ByteView(packet_).first(bytes);
}

std::optional<DatagramSocket::Datagram> DatagramSeal::open(ByteView packet) {
  WireReader in(packet);
  in.get<Mac>();
  const auto from = in.get<JobRank>();
  const auto counter = in.get<uint64_t>();
  if (!decrypt(own_key_, packet, *payload_)) return std::nullopt;
  if (!peers_[from].received.admit(counter)) return std::nullopt;
  return DatagramSocket::Datagram{from, ByteView(*payload_).first(in.rest().size())};
}

std::optional<JobRank> DatagramSeal::addressee(ByteView packet) const {
  WireReader in(packet);
  in.get<Mac>();
  if (in.get<JobRank>() != self_ || !in.ok()) return std::nullopt;
  Bytes scratch(packet.size());
  for (const auto& [rank, peer] : peers_) {
    if (peer.key && decrypt(*peer.key, packet, scratch)) return rank;
  }
  return std::nullopt;
}

CipherKey DatagramSeal::key_of(JobRank receiver) const {
  const char* purpose = cipher_ == Cipher::kAes256Gcm ? "datagram by AES" : "datagram";
  return {cipher_, derive_key(key_, purpose, {bytes_of(receiver)})};
}

}  // namespace lc::net
