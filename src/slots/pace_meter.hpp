#pragma once

#include <utility>

#include "protocol/core/link_health.hpp"

namespace lc::slots {

// Times a link for protocol::LinkHealth, from the poster's turns that have left its window full.
// One slow peer holds only a part of the window, and so does not show.
class PaceMeter {
 public:
  void note_written(uint64_t bytes) { bytes_ += full_since_ != kNever ? bytes : 0; }

  void end_turn(Time now, bool is_full, protocol::LinkHealth& health) {
    if (full_since_ != kNever) time_ += now - full_since_;
    full_since_ = is_full ? now : kNever;
    if (bytes_ >= kMiB)
      health.note_pace(std::exchange(time_, {}) * kMiB / std::exchange(bytes_, 0));
  }

 private:
  Time full_since_ = kNever;
  Duration time_{0};
  uint64_t bytes_ = 0;
};

}  // namespace lc::slots
