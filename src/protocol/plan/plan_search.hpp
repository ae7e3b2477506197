#pragma once

// Searches for the best shape for calls of one size, by hill climbing while the program runs.
//
// Most calls use the *favourite*. Its *rivals* are one step away in piece size or in row length.
// A *trial* is one call with a rival between two with the favourite (paired_comparison.hpp). A
// rival that is probably better becomes the favourite, with new rivals. One that is hardly likely
// to be is *dismissed*, but only for a time: the longer, the more its trials have cost and the more
// often they have said the same, and never beyond a change in the favourite's own time.
//
// Trials are paid for from a *budget*, to which every call adds a small share of its time. So
// however noisy the network, searching costs no more than that share, and trying a rival that does
// well costs nothing.

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/core/shape.hpp"
#include "protocol/plan/paired_comparison.hpp"

namespace lc::protocol {

class PlanSearch {
 public:
  using Times = RecentSamples<9>;  // In nanoseconds.
  using RivalsOf = std::function<std::vector<Shape>(Shape)>;

  // These show the noise, and leave time to correct the start.
  static constexpr uint64_t kCallsBeforeTrials = 6;

  PlanSearch(Shape start, RivalsOf rivals_of);

  // A call that was planned with `shape` has taken `time`. Returns the shape for a later one.
  Shape observe(Shape shape, Duration time);
  void set_favourite(Shape shape);

  Shape favourite() const { return favourite_; }
  uint64_t calls() const { return calls_; }
  const std::map<Shape, Times>& times() const { return times_; }
  // The median of the favourite's, or zero.
  Duration usual_time() const { return usual_; }
  // Whether every rival has been dismissed, if perhaps only once.
  bool settled() const;

 private:
  // Of one shape against another.
  struct Contest {
    PairedComparison comparison;
    Duration usual{0};  // The other's time when the comparison began.
    std::optional<uint64_t> dismissed_until_call;
    uint32_t dismissals = 0;  // In this regime.
  };
  struct Sample {
    Shape shape;
    Duration time;
  };
  // Chosen, but not timed yet.
  struct Trial {
    Shape shape;
    uint64_t call;
    int64_t paid_permille;
  };

  Contest& contest_of(Shape rival) { return contests_[{rival, favourite_}]; }
  int64_t noise_permille() const;
  void add_pair(const Sample& sample, const Sample& other);
  void settle_trial(const Sample& sample);
  void adopt_if_it_won(Shape shape, Shape other);
  void reopen_if_stale(Contest& contest) const;
  void judge(Shape rival);
  std::optional<Shape> most_promising();
  Shape choose();

  RivalsOf rivals_of_;
  Shape favourite_;
  std::vector<Shape> rivals_;
  std::map<Shape, Times> times_;
  std::map<std::pair<Shape, Shape>, Contest> contests_;
  RecentSamples<16> noise_permille_;  // Gaps between successive calls with one shape, unsigned.
  std::optional<Sample> previous_;
  Duration usual_{0};
  std::deque<Trial> pending_;
  int64_t budget_permille_;  // Of one call's time.
  uint64_t calls_ = 0;
  uint64_t next_trial_call_;
};

}  // namespace lc::protocol
