#pragma once

// Over a fabric, a node opens an operation's result as a *window*, and its peers write the finished
// pieces straight there (net/fabric/link.hpp).
//
// The memory is reused after the commit, so no such write may come later. That holds for an
// allreduce. Every node awaits every piece before it acknowledges, and is sent each at most once,
// and none that it has finished itself. A piece exists only if all nodes made the same call.

#include "protocol/flow/pacing.hpp"

namespace lc::engine {

inline bool has_window(const protocol::Operation& operation) {
  return operation.call.kind == protocol::Kind::kAllreduce && operation.is_bulk();
}

// If the message has a finished piece that is not packed.
inline const protocol::Result* plain_result(const protocol::Message& message) {
  const auto* result = std::get_if<protocol::Result>(&message.topic);
  const protocol::Operation& operation = message.operation;
  return result && message.payload->bytes ==
                       operation.piece(result->piece).count * operation.element_bytes()
             ? result
             : nullptr;
}

// Such a write has no head. These flags are all that is left of the message, and it has no stamp.
inline constexpr uint32_t kDutyFlags = 3;
inline constexpr protocol::Stamp kNoStamp{.sent = kNever};

inline uint32_t flags_of(const protocol::Result& result) {
  return static_cast<uint32_t>(result.duty);
}

inline protocol::Result result_from(uint32_t piece, uint32_t flags) {
  return {piece, static_cast<protocol::Result::Duty>(flags & kDutyFlags)};
}

// Without a window, such a piece is either offered or copied out of a slot. Copying a short one
// takes less time than the offer.
inline bool is_worth_an_offer(uint64_t piece_bytes) { return piece_bytes > 16 * kKiB; }

}  // namespace lc::engine
