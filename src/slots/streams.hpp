#pragma once

// Where a script's messages land. Those of one sender and stage form a *stream*, with a *slot* for
// each. The sender fills its slots in turn, so a reader has only one place to watch for a stream.
// This depends only on the script, so a sender works it out from its peer's.

#include "protocol/core/operation.hpp"
#include "script/script.hpp"

namespace lc::slots {

struct Stream {
  // A write ends there, with its trailer.
  uint64_t end_of(uint32_t slot) const { return offset + uint64_t{slot + 1} * slot_bytes; }

  NodeId from = 0;
  uint8_t stage = 0;
  uint32_t slots = 0;
  uint32_t slot_bytes = 0;
  uint64_t offset = 0;  // In its set.
};

inline constexpr size_t kMostStreams = 256;

// The most urgent first: results to pass on, addends, and results that stay. Messages that find no
// room within `set_bytes`, or within the most streams, have no slot.
std::vector<Stream> streams_of(const script::Script& script, const protocol::Operation& operation,
                               uint64_t set_bytes);

}  // namespace lc::slots
