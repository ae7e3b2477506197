#pragma once

// Why anything that comes over a fabric is believed. Anybody can send to a card, make it report a
// write, or guess a memory key. And what passes a link's CRC may still be damaged.
//
// All that one process sends to another has a *serial*, which is accepted once, and two values that
// only a holder of the job's key can make:
//
// - the *password* of that direction, which names both processes. It also tells something that was
//   damaged from something that a stranger made up;
// - a *seal*, which is a keyed digest of all the rest of a packet or a trailer.
//
// A trailer has the digest of its body (net/body_key.hpp), so each end computes one seal.

#include <utility>

#include "net/body_key.hpp"
#include "net/fabric/wire.hpp"

namespace lc::net::fabric {

struct Direction {
  JobRank from;
  JobRank to;
};

class Seals {
 public:
  Seals() = default;
  explicit Seals(const JobKey& job_key);

  // The same for all peers, so that it can be kept with a body.
  Checksum checksum(ByteView bytes) const {
    return bytes.empty() ? 0 : digest_of(body_key_, bytes);
  }
  const DigestKey& body_key() const { return body_key_; }
  // The same for the whole job. With it, a card can keep strangers away from its receives.
  uint64_t tag() const { return secret(Use::kTag, {}); }
  JobKey packet_key() const { return derive_key(key_, "packets"); }
  uint64_t password(Direction way) const { return secret(Use::kPassword, way); }
  // Where a process starts to count its grants, so that a stranger must guess their marks.
  uint64_t first_grant(JobRank of) const { return secret(Use::kGrants, {of, of}); }

  // For these two, the bytes start with a header.
  void seal(std::span<std::byte> bytes) const {
    const uint64_t seal = seal_of(bytes);
    std::memcpy(bytes.data(), &seal, sizeof seal);
  }
  bool is_sealed(ByteView bytes) const {
    return WireReader(bytes).get<uint64_t>() == seal_of(bytes);
  }

 private:
  enum class Use : uint8_t { kPassword, kTag, kGrants };

  uint64_t secret(Use use, Direction way) const;
  uint64_t seal_of(ByteView bytes) const {
    static_assert(offsetof(Header, seal) == 0);
    return digest_of(seal_key_, bytes.subspan(sizeof(Header::seal)));
  }

  DigestKey seal_key_;
  DigestKey body_key_;
  JobKey key_{};
};

// The serials that have been accepted from one peer. They start at 1, and come in any order.
class Serials {
 public:
  bool contains(uint64_t serial) const {
    return serial <= without_gap_ || (!runs_.empty() && is_in_run(serial));
  }
  // It must be new.
  void add(uint64_t serial) {
    if (serial != without_gap_ + 1 || !runs_.empty()) return add_beside_gap(serial);
    without_gap_ = serial;
  }
  // All up to here have come.
  uint64_t without_gap() const { return without_gap_; }

 private:
  struct Run {
    uint64_t first;
    uint64_t last;
  };

  bool is_in_run(uint64_t serial) const;
  void add_beside_gap(uint64_t serial);

  uint64_t without_gap_ = 0;
  std::vector<Run> runs_;  // Beyond that, in order, with gaps between them.
};

}  // namespace lc::net::fabric
