#pragma once

// A message is one write: its body, and right behind that a *trailer*. The trailer has all of the
// head but the call, which the receiver knows. Its *seal* is a keyed hash of that, of the call and
// of both nodes. So it fits one row of one call, and a trailer that is torn, stale or made up fits
// none.

#include "base/digest.hpp"
#include "script/play.hpp"

namespace lc::slots {

// A head without its call.
struct Gist {
  static Gist of(const script::Head& head) {
    return {.digest = head.content.digest,
            .label = head.label,
            .bytes = static_cast<uint32_t>(head.content.bytes),
            .ranks = head.ranks,
            .form = head.content.form,
            .votes = head.votes,
            .seq = head.seq};
  }
  script::Head head_in(CommId comm, const protocol::Operation& operation) const {
    return {comm, seq, operation, label, ranks, votes, {bytes, form, digest}};
  }
  bool is_agreement() const { return label.topic == script::Topic::kAgreement; }

  Checksum digest;  // Of the body.
  script::Label label;
  uint32_t bytes;
  uint32_t ranks;
  NodeId from;  // The poster fills this in.
  sum::Form form;
  script::Votes votes;
  uint16_t unused;
  Seq seq;  // Readers watch this. It is last, since most cards write in order.
};

// Whether its body may hold a short value, and so goes through Keys::veil.
inline bool is_veiled(const script::Head& head) {
  return head.label.topic == script::Topic::kAgreement && !head.operation.is_bulk();
}

struct Trailer {
  Checksum seal;
  Gist gist;
};

// One communicator's.
struct Keys {
  // Stands for the call in all of its seals, and is never sent.
  Checksum tag_of(CommId comm, const protocol::Operation& operation) const;
  Checksum seal_of(const Gist& gist, Checksum tag, NodeId to) const;
  // Encrypts or decrypts the body of an agreement's message, which may hold a short value.
  void veil(const Gist& gist, ByteView from, std::byte* to) const;
  // In the trailer of such a message, the digest is XORed with this. Or it would show which values
  // repeat.
  Checksum pad_of(const Gist& gist) const;

  DigestKey bodies;
  DigestKey calls;
  std::array<unsigned char, 32> seals{};
  std::array<unsigned char, 32> veils{};
};

}  // namespace lc::slots
