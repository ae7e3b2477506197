#pragma once

// Authentication of datagrams, with no I/O. A packet is a MAC, the sender's rank, a counter and the
// payload. Each receiver has a key of its own, derived from the job's. Each pair of ranks counts
// its packets in each direction, and a receiver takes each count once.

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
  static constexpr size_t kOverheadBytes = sizeof(Mac) + sizeof(JobRank) + sizeof(uint64_t);

  DatagramSeal(JobRank self, const JobKey& key) : self_(self), key_(key), own_key_(key_of(self)) {}

  // The packet is valid until the next seal.
  ByteView seal(JobRank to, ByteView payload);
  // The payload is a part of `packet`. A packet that is refused leaves no trace.
  std::optional<DatagramSocket::Datagram> open(ByteView packet);
  // To whom `packet` went, if it was sealed here.
  std::optional<JobRank> addressee(ByteView packet) const;

 private:
  struct Peer {
    uint64_t sent = 0;
    JobKey key{};  // Once any has been sent.
    ReplayWindow received;
  };

  JobKey key_of(JobRank receiver) const;

  JobRank self_;
  JobKey key_;
  JobKey own_key_;
  std::unordered_map<JobRank, Peer> peers_;
  Bytes packet_;
};

}  // namespace lc::net
