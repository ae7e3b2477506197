#pragma once

// Why anything that comes over a fabric is believed. Anybody can send to a card, make it report a
// write, or guess a memory key. And what passes a link's CRC may still be damaged.
//
// All that one process sends to another has a *serial*, which is accepted once, and three values
// that only a holder of the job's key can make for that serial and those two processes:
//
// - a *password*, which tells something that was damaged from something that a stranger made up;
// - a seal of the header, the notes and the head, which say what the body is for;
// - a seal of the body.
//
// A seal is SipHash of a keyed digest (net/body_key.hpp), since SipHash is too slow for bodies.

#include <map>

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
  explicit Seals(const JobKey& job_key)
      : key_(derive_key(job_key, "fabric seals")), body_key_(body_key_of(job_key)) {}

  // The same for all peers, so that it can be kept with a body.
  Checksum checksum(ByteView bytes) const {
    return bytes.empty() ? 0 : digest_of(body_key_, bytes);
  }
  const DigestKey& body_key() const { return body_key_; }
  // The same for the whole job. With it, a card can keep strangers away from its receives.
  uint64_t tag() const { return of(Use::kTag, {}, 0); }
  // What the write that uses a grant must hand its receiver.
  uint64_t mark(Direction way, Ticket ticket) const {
    return of(Use::kMark, way, ticket) << kSlotBits | slot_of(ticket);
  }

  // `front` has a header, notes and a head.
  void seal(JobRank to, std::span<std::byte> front, Checksum of_body) const;
  bool has_password(JobRank to, const Header& header) const {
    return header.password == of(Use::kPassword, {header.from, to}, header.serial);
  }
  // Nothing unless the header, the notes and the head are as they were sealed.
  std::optional<Parsed> open(JobRank to, ByteView bytes) const;
  bool is_body(JobRank to, const Header& header, Checksum of_body) const {
    return header.body_seal == of(Use::kBody, {header.from, to}, header.serial, of_body);
  }

 private:
  enum class Use : uint8_t { kMark, kPassword, kFront, kBody, kTag };

  uint64_t of(Use use, Direction way, uint64_t number, Checksum checksum = 0) const;
  uint64_t seal_of_front(JobRank to, const Header& header, ByteView front) const;

  JobKey key_{};
  DigestKey body_key_;
};

// The serials that have been accepted from one peer. They start at 1, and come in any order.
class Serials {
 public:
  bool contains(uint64_t serial) const;
  // It must be new.
  void add(uint64_t serial);
  // All up to here have come.
  uint64_t without_gap() const { return without_gap_; }

 private:
  uint64_t without_gap_ = 0;
  std::map<uint64_t, uint64_t> runs_;  // Beyond that: the first of each, and the last.
};

}  // namespace lc::net::fabric
