#pragma once

// How many bytes a node may have queued in its transport, where nothing more urgent can overtake
// them.
//
// The smallest backlog that keeps the link busy depends on how long the engine stays away, so it
// adapts, like Linux's Byte Queue Limits. It grows when the link has run dry while payloads waited,
// and shrinks after a long stretch without coming near that. Every engine is held up now and then.
// If that is rare, covering it costs more than the idle link, because the backlog delays every
// urgent message. So the caller may set a ceiling.

#include "base/types.hpp"

namespace lc::protocol {

class BacklogLimit {
 public:
  struct Bounds {
    uint64_t floor_bytes = 0;  // Known not to be too high.
    uint64_t ceiling_bytes = 16 * kMiB;
  };

  // Asked only while a payload waits.
  bool has_room(Time now, uint64_t backlog_bytes, Bounds bounds);
  // In place of that, for a limit that does not adapt.
  bool has_room_in_window(Time now, uint64_t backlog_bytes, uint64_t window_bytes);
  // After a refusal: when there will be room even if the backlog has not moved.
  Time poll_timeout() const { return refused_ ? moved_ + kLongestStandstill : kNever; }
  void handle_idle() { refused_ = false; }
  uint64_t limit_bytes() const { return limit_bytes_; }

 private:
  static constexpr uint64_t kLeastBytes = 64 * kKiB;
  // A backlog that stands still for this long is for a peer that is gone, and no longer counts.
  static constexpr Duration kLongestStandstill = std::chrono::milliseconds(10);

  uint64_t moving_bytes(Time now, uint64_t backlog_bytes);
  void adapt(uint64_t left_bytes);

  uint64_t limit_bytes_ = kLeastBytes;
  bool refused_ = false;
  uint64_t last_bytes_ = 0;
  Time moved_{0};
  uint64_t stuck_bytes_ = 0;
  uint32_t refills_ = 0;
  uint64_t least_left_bytes_ = UINT64_MAX;  // At those refills.
};

}  // namespace lc::protocol
