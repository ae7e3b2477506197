#pragma once

// Whether a node's link is slow. A link's *pace* is the time that it takes for a mebibyte while it
// has all that it can send. The least pace of a long operation travels with its report, and the
// commit brings the sum of all nodes'. So a burst of other traffic does not count, nor a network
// that is slow everywhere. A node whose link is slow waits a little for its chance to step out
// (script/stepping_out.hpp).

#include <atomic>

#include "protocol/core/observation.hpp"

namespace lc::protocol {

// One node's, in shared memory, and zero at first. Only speed depends on it.
class LinkHealth {
 public:
  // By whoever makes the node's writes.
  void note_pace(Duration pace) {
    const Duration least = least_pace_.load();
    if (least == Duration::zero() || pace < least) least_pace_ = pace;
  }

  // These two are for the report of a long operation, and for any commit.
  Observation::Paces take_paces() {
    const uint64_t ns = least_pace_.exchange({}).count();
    return {.turnaround_ns = ns, .nodes = ns > 0};
  }
  void compare(const Observation::Paces& own, const Observation::Paces& all) {
    if (own.nodes == 0) return;
    const uint64_t usual_ns =
        all.nodes > 1 ? (all.turnaround_ns - own.turnaround_ns) / (all.nodes - 1) : 0;
    const bool is_slow = usual_ns > 0 && own.turnaround_ns > kSlowdown * usual_ns;
    slow_times_ = is_slow ? std::min(slow_times_ + 1, kTimesInARow) : 0;
    patience_ = slow_times_ == kTimesInARow ? Duration(kPatienceMib * usual_ns) : Duration::zero();
  }

  // After its last rank has entered. Zero unless the link is slow.
  Duration patience() const { return patience_.load(); }

 private:
  static constexpr double kSlowdown = 1.75;
  static constexpr uint32_t kTimesInARow = 3;
  static constexpr uint64_t kPatienceMib = 4;

  alignas(kCacheLineBytes) std::atomic<Duration> least_pace_;
  alignas(kCacheLineBytes) std::atomic<Duration> patience_;
  std::atomic<uint32_t> slow_times_;
};

}  // namespace lc::protocol
