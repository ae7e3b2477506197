#include "net/datagram_seal.hpp"

#include <sodium.h>

#include <algorithm>

namespace lc::net {
namespace {

static_assert(sizeof(Mac) == crypto_aead_chacha20poly1305_ietf_ABYTES &&
              sizeof(JobKey) == crypto_aead_chacha20poly1305_ietf_KEYBYTES &&
              DatagramSeal::kOverheadBytes - sizeof(Mac) ==
                  crypto_aead_chacha20poly1305_ietf_NPUBBYTES);

void encrypt(const JobKey& key, ByteView payload, Bytes& packet) {
  auto* mac = reinterpret_cast<unsigned char*>(packet.data());
  crypto_aead_chacha20poly1305_ietf_encrypt_detached(
      mac + DatagramSeal::kOverheadBytes, mac, nullptr,
      reinterpret_cast<const unsigned char*>(payload.data()), payload.size(), nullptr, 0, nullptr,
      mac + sizeof(Mac), key.data());
}

// With a null `payload`, it only verifies.
bool decrypt(const JobKey& key, ByteView packet, std::byte* payload) {
  const auto* mac = reinterpret_cast<const unsigned char*>(packet.data());
  return packet.size() >= DatagramSeal::kOverheadBytes &&
         crypto_aead_chacha20poly1305_ietf_decrypt_detached(
             reinterpret_cast<unsigned char*>(payload), nullptr, mac + DatagramSeal::kOverheadBytes,
             packet.size() - DatagramSeal::kOverheadBytes, mac, nullptr, 0, mac + sizeof(Mac),
             key.data()) == 0;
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

DatagramSeal::DatagramSeal(JobRank self, const JobKey& key)
    : self_(self),
      key_(key),
      own_key_(key_of(self)),
      first_counter_(WireReader(random_nonce()).get<uint64_t>() / 2) {}

ByteView DatagramSeal::seal(JobRank to, ByteView payload) {
  Peer& peer = peers_[to];
  if (peer.sent == 0) peer.key = key_of(to);
  packet_.clear();
  WireWriter(packet_).put(Mac{}, self_, first_counter_ + peer.sent++);
  packet_.resize(kOverheadBytes + payload.size());
  encrypt(peer.key, payload, packet_);
  return packet_;
}

std::optional<DatagramSocket::Datagram> DatagramSeal::open(ByteView packet) {
  WireReader in(packet);
  in.get<Mac>();
  const auto from = in.get<JobRank>();
  const auto counter = in.get<uint64_t>();
  const size_t bytes = packet.size() - kOverheadBytes;
  if (!in.ok() || bytes > payload_->size() || !decrypt(own_key_, packet, payload_->data()))
    return std::nullopt;
  if (!peers_[from].received.admit(counter)) return std::nullopt;
  return DatagramSocket::Datagram{from, ByteView(*payload_).first(bytes)};
}

std::optional<JobRank> DatagramSeal::addressee(ByteView packet) const {
  WireReader in(packet);
  in.get<Mac>();
  if (in.get<JobRank>() != self_ || !in.ok()) return std::nullopt;
  for (const auto& [rank, peer] : peers_) {
    if (peer.sent > 0 && decrypt(peer.key, packet, nullptr)) return rank;
  }
  return std::nullopt;
}

JobKey DatagramSeal::key_of(JobRank receiver) const {
  return derive_key(key_, "datagram", {bytes_of(receiver)});
}

}  // namespace lc::net
