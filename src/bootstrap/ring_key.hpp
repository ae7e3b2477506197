#pragma once

// A key that all ranks of a job know, and that nobody learns who only watches them talk.
//
// It is Burmester and Desmedt's agreement, with XOR in the place of products. The ranks stand in a
// ring, and each shows a fresh X25519 public key. So each two neighbours share a key, their *edge*.
// Each rank then shows the XOR of its two edges. Whoever knows one edge can follow those to any
// other, and the result is the edge between the last rank and rank 0. A rank sends 64 bytes, and
// makes three multiplications, whatever the job's size.

#include <optional>

#include "base/wire.hpp"
#include "net/endpoint.hpp"

namespace lc::bootstrap {

class RingKey {
 public:
  explicit RingKey(JobRank self);

  // For the first round.
  const net::JobKey& public_key() const { return public_key_; }
  // For the second, from the public keys of the ranks before and after this one. Nothing if one of
  // them is no such key.
  std::optional<net::JobKey> meet(ByteView before, ByteView after);
  // With each rank's of the second round. False if that is malformed.
  bool follow(JobRank rank, ByteView shown);
  // Once it has followed all.
  const net::JobKey& key() const { return edge_; }

 private:
  JobRank self_;
  net::JobKey public_key_{};
  net::JobKey private_key_{};
  net::JobKey edge_{};
};

}  // namespace lc::bootstrap
