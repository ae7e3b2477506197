#pragma once

// Encryption of datagrams, with no I/O. Whoever binds a port that a rank has left gets that rank's
// datagrams, so a signature would not be enough.
//
// A packet is a MAC, the sender's rank, a counter and the payload. Rank and counter are the nonce.
// Each receiver has a key of its own, derived from the job's. Each pair of ranks counts its packets
// in each direction, and a receiver takes each count once. Counts begin at a random number, so
// nonces differ even between two seals that are given one rank and key.

#include <bitset>
#include <optional>
#include <unordered_map>

#include "net/auth.hpp"
#include "net/datagram_socket.hpp"

namespace lc::net {

// Remembers which of the latest counters have been seen.
class ReplayWindow {
 public:
  // In an outage, some hundreds of pings and pongs a second overtake a datagram on a slow rail.
  static constexpr size_t kWidth = 1024;

  // False if `counter` was admitted before, or has been overtaken by kWidth or more.
  bool admit(uint64_t counter);

 private:
  uint64_t highest_ = 0;
  std::bitset<kWidth> seen_;  // By counter, as a ring.
};

class DatagramSeal {
 public:
  // With the usual cipher, and with any.
  static constexpr size_t kOverheadBytes = sizeof(Mac) + sizeof(JobRank) + sizeof(uint64_t);
  static constexpr size_t kMostOverheadBytes = CipherKey::kMostTagBytes + CipherKey::kNonceBytes;

  DatagramSeal(JobRank self, const JobKey& key, Cipher cipher = Cipher::kChaCha20Poly1305);

  // The packet is valid until the next seal.
  ByteView seal(JobRank to, ByteView payload);
  // The payload is valid until the next open. A packet that is refused leaves no trace.
  std::optional<DatagramSocket::Datagram> open(ByteView packet);
  // To whom `packet` went, if it was sealed here.
  std::optional<JobRank> addressee(ByteView packet) const;

 private:
  using Payload = std::array<std::byte, DatagramSocket::kMaxBytes>;

  struct Peer {
    uint64_t sent = 0;
    std::optional<CipherKey> key;  // Once any has been sent.
    ReplayWindow received;
  };

  CipherKey key_of(JobRank receiver) const;

  JobRank self_;
  JobKey key_;
  Cipher cipher_;
  CipherKey own_key_;
  uint64_t first_counter_;
  std::unordered_map<JobRank, Peer> peers_;
  Bytes packet_;
  std::unique_ptr<Payload> payload_ = std::make_unique_for_overwrite<Payload>();
};

}  // namespace lc::net
