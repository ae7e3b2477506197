#pragma once

// Where a script's messages land. Those of one sender and stage form a *stream*, with a *slot* for
// each. The sender fills its slots in turn, so a reader has only one place to watch for a stream.
// This depends only on the script, so a sender works it out from its peer's, or asks once.

#include "protocol/core/operation.hpp"
#include "script/script.hpp"

namespace lc::slots {

// What waits for a stream's messages, the most urgent first.
enum class Need : uint8_t {
  kOfOtherNodes,
  kOfSums,
  kOfRanks,
  kSpare,  // Most operations leave it empty.
};

struct Stream {
  bool has_sender(NodeId node) const { return node - from < senders; }
  // A write ends there, with its trailer.
  uint64_t end_of(uint32_t slot) const { return offset + uint64_t{slot + 1} * slot_bytes; }

  NodeId from = 0;
  uint32_t senders = 1;  // Of so many nodes from there on, one at most writes in an operation.
  Need need = Need::kSpare;
  uint8_t stage = 0;
  uint32_t slots = 0;
  uint32_t slot_bytes = 0;
  uint64_t offset = 0;  // In its set.
};

inline constexpr size_t kMostStreams = 512;
// For an agreement's message. It holds the exact sum of a few ordinary values.
inline constexpr uint32_t kShortSlotBytes = 512;

// In the order of their needs. Messages that find no room within `set_bytes`, or within the most
// streams, have no slot.
std::vector<Stream> streams_of(const script::Script& script, const protocol::Operation& operation,
                               uint64_t set_bytes);

}  // namespace lc::slots
