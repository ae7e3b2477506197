#include "net/datagram_seal.hpp"

#include <algorithm>

namespace lc::net {
namespace {

static_assert(DatagramSeal::kOverheadBytes == sizeof(Mac) + CipherKey::kNonceBytes);

size_t overhead_of(const CipherKey& key) { return key.tag_bytes() + CipherKey::kNonceBytes; }

bool decrypt(const CipherKey& key, ByteView packet, std::span<std::byte> payload) {
  if (packet.size() < overhead_of(key)) return false;
  const ByteView sealed = packet.subspan(overhead_of(key));
  return sealed.size() <= payload.size() &&
         key.decrypt(&packet[key.tag_bytes()], sealed, packet.data(), payload.data());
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
  const size_t bytes = overhead_of(*peer.key) + payload.size();
  packet_.resize(std::max(packet_.size(), bytes));
  const uint64_t counter = first_counter_ + peer.sent++;
  std::byte* nonce = &packet_[peer.key->tag_bytes()];
  std::memcpy(nonce, &self_, sizeof self_);
  std::memcpy(nonce + sizeof self_, &counter, sizeof counter);
  peer.key->encrypt(nonce, payload, nonce + CipherKey::kNonceBytes, packet_.data());
  return ByteView(packet_).first(bytes);
}

std::optional<DatagramSocket::Datagram> DatagramSeal::open(ByteView packet) {
  WireReader in(packet);
  in.get_raw(own_key_.tag_bytes());
  const auto from = in.get<JobRank>();
  const auto counter = in.get<uint64_t>();
  if (!decrypt(own_key_, packet, *payload_)) return std::nullopt;
  if (!peers_[from].received.admit(counter)) return std::nullopt;
  return DatagramSocket::Datagram{from, ByteView(*payload_).first(in.rest().size())};
}

std::optional<JobRank> DatagramSeal::addressee(ByteView packet) const {
  WireReader in(packet);
  in.get_raw(own_key_.tag_bytes());
  if (in.get<JobRank>() != self_ || !in.ok()) return std::nullopt;
  Bytes scratch(packet.size());
  for (const auto& [rank, peer] : peers_) {
    if (peer.key && decrypt(*peer.key, packet, scratch)) return rank;
  }
  return std::nullopt;
}

CipherKey DatagramSeal::key_of(JobRank receiver) const {
  return {cipher_, derive_key(key_, "datagram", {bytes_of(receiver), bytes_of(cipher_)})};
}

}  // namespace lc::net
