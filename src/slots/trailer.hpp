#pragma once

// A message is one write: its body, and right behind that a *trailer*. The trailer has only what
// the receiver's script cannot know. Its *seal* is a keyed digest of the whole head and of both
// nodes, so it fits one row of one call, and a trailer that is torn, stale or made up fits none.

#include "base/digest.hpp"
#include "script/play.hpp"

namespace lc::slots {

struct Trailer {
  script::Content content() const { return {bytes, static_cast<sum::Form>(form), digest}; }

  Checksum seal;
  Checksum digest;  // Of the body.
  script::Label label;
  uint32_t bytes;
  uint32_t form;
  Seq seq;  // Readers watch this. It is last, since most cards write in order.
};

struct Keys {
  DigestKey seals;
  DigestKey bodies;
};

struct Direction {
  NodeId from;
  NodeId to;
};

Trailer trailer_of(const DigestKey& key, const script::Head& head, Direction direction);

}  // namespace lc::slots
