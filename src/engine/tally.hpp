#pragma once

// Counts of what an engine does. benchmarks/rig times the turns of the running library and fits a
// cost to each count. The simulator keeps the same counts, and charges those costs for them.

#include <array>
#include <string_view>

#include "protocol/flow/pacing.hpp"

namespace lc::engine {

enum class Event : uint8_t {
  kSendControl,
  kSendContribution,
  kSendResult,
  kSendHalo,
  kReceiveControl,
  kReceiveContribution,
  kReceiveResult,
  kReceiveHalo,
  kRelease,     // The link has finished with a payload.
  kLocalPiece,  // The node's own ranks have a piece ready.
  kPostTask,
  kCollectTask,
  kHaloRank,  // One rank's lists of blocks.
  // The first local rank has entered an operation, the last has, and it has been committed.
  kEntry,
  kArrival,
  kCommit,
  // The same for one that has a schedule, on top of the above.
  kVectorEntry,
  kVectorArrival,
  kVectorCommit,
  kOwnWork,  // A sum, a fold or packing on the engine's core, which has a cost of its own.
};

inline constexpr auto kEventNames =
    std::to_array<std::string_view>({"send_control",    "send_contribution",
                                     "send_result",     "send_halo",
                                     "receive_control", "receive_contribution",
                                     "receive_result",  "receive_halo",
                                     "release",         "local_piece",
                                     "post_task",       "collect_task",
                                     "halo_rank",       "entry",
                                     "arrival",         "commit",
                                     "vector_entry",    "vector_arrival",
                                     "vector_commit",   "own_work"});
static_assert(kEventNames.size() == static_cast<size_t>(Event::kOwnWork) + 1);

inline Event sending_of(const protocol::Message& message) {
  if (!message.payload) return Event::kSendControl;
  if (std::holds_alternative<protocol::Result>(message.topic)) return Event::kSendResult;
  const bool halo = std::holds_alternative<protocol::Halo>(message.topic);
  return halo ? Event::kSendHalo : Event::kSendContribution;
}

inline Event receiving_of(const protocol::Message& message) {
  return Event(static_cast<int>(sending_of(message)) + static_cast<int>(Event::kReceiveControl));
}

// The first so many events are the ends of messages.
inline constexpr size_t kMessageEvents = static_cast<size_t>(Event::kRelease);

struct Tally {
  std::array<uint32_t, kEventNames.size()> counts{};
  std::array<uint64_t, kMessageEvents> payload_bytes{};

  void add(Event event, uint32_t count = 1) { counts[static_cast<size_t>(event)] += count; }
  void add(Event end, const protocol::Message& message) {
    add(end);
    if (message.payload) payload_bytes[static_cast<size_t>(end)] += message.payload->bytes;
  }
};

}  // namespace lc::engine
