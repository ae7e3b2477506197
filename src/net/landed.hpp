#pragma once

// A card puts a long body into a *slot*, which may change at any moment. So whoever needs the bytes
// copies them, hashes the copy, and uses nothing until that digest has been compared with the seal.
//
// A transport does all that by itself, unless its Receiver *keeps* the body that has *landed*, to
// have another core do it. The frame is then the receiver's to deliver: whatever other copies of it
// come, neither place_body nor on_frame follows. A place that was asked for earlier is dropped
// unwritten. The *landing* ends in one of three ways, after which its number is used again:
//
// - Transport::settle returns kSound;
// - Receiver::on_sent_again hands over a verified copy;
// - Transport::discard is called.
//
// Nothing else ends it, not even the loss of the peer. Meanwhile the frame is not acknowledged, so
// one that is kept for 0.2 s sends its sender's traffic over TCP for a while.

#include "base/types.hpp"

namespace lc::net {

// They are numbered from 0 and stay small, so that they can index a table.
using Landing = uint32_t;

// A body that is longer than a slot lands in *stretches*, each after the last has been settled.
struct Landed {
  bool is_whole() const { return bytes.size() == body_bytes; }

  Landing landing;
  ByteView bytes;       // Not verified. They stay mapped for as long as the transport lasts.
  uint64_t position;    // Of those, if all slabs were laid end to end in the order of their making.
  uint64_t offset;      // Of those, in the body.
  uint64_t body_bytes;  // Of all stretches.
};

enum class Verdict : uint8_t {
  kSound,       // The whole body is.
  kSoundSoFar,  // Either on_landed follows for the next stretch, or on_sent_again.
  kDamaged,     // on_sent_again follows, unless the peer is lost.
};

}  // namespace lc::net
