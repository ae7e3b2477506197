#pragma once

// Chooses the shape of later calls from how the program's own allreduces have gone.
//
// For each size of call it keeps the time from the last arrival to the commit, which lateness does
// not lengthen, and whether one node was far later than the rest. A rule makes a shape of those
// (shape_rule.hpp). No call is spent on a trial.
//
// Every node is given the same observations in the same order, so all make the same choice without
// extra messages.

#include "protocol/core/observation.hpp"
#include "protocol/plan/hop_length.hpp"
#include "protocol/plan/recent_samples.hpp"
#include "protocol/plan/shape_rule.hpp"

namespace lc::protocol {

class Selector {
 public:
  Selector(const Layout& layout, const Tuning& tuning) : layout_(layout), tuning_(tuning) {}

  // For every committed operation. The round trip must be the same on every node.
  void observe(const Operation& operation, const Observation& seen,
               std::optional<Duration> round_trip);
  // What to plan the next call with.
  const Shapes& shapes() const { return shapes_; }

  // What the shape for this operation's call was last chosen from.
  Conditions conditions(const Operation& operation) const;

 private:
  static constexpr size_t kSamplesKept = 8;

  // Of the calls of one size class.
  struct History {
    uint64_t calls = 0;
    uint64_t call_bytes = 0;  // Of the latest.
    RecentSamples<kSamplesKept> exposed_ns;
    RecentSamples<kSamplesKept> margin_ns;  // Of the last node over all others.
    RecentSamples<kSamplesKept> train_bytes;
    Duration usual{0};
    Duration entered{0};  // The latest, on `clock_`.
    uint8_t queued =
        0;  // A bit for each of the latest: whether it followed the one before at once.
    Conditions conditions{};
  };

  // Calls that overlap: each began well before the one before it had ended.
  struct Train {
    uint64_t bytes = 0;
    Duration exposed{0};      // Of its latest call...
    Duration since_entry{0};  // ...and the time since that was entered.
  };

  void observe_queue(uint64_t call_bytes, const Observation& seen);
  void observe_call(uint64_t call_bytes, const Observation& seen);
  void choose(size_t size);
  bool waits_for_window(const History& history) const;
  const History& history_of(const Operation& operation) const;

  const Layout& layout_;
  Tuning tuning_;
  std::optional<Duration> round_trip_;
  HopLength hop_;
  std::array<History, kSizeClasses> histories_;
  Train train_;
  Duration clock_{0};  // The sum of the strides.
  Shapes shapes_{};
};

// For the calls that are planned before anything has been observed.
Shapes first_shapes(const Layout& layout, const Tuning& tuning, Algorithm algorithm);

}  // namespace lc::protocol
