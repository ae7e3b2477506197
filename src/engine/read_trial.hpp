#pragma once

// Chooses between staging a node's private inputs and reading them directly. Staging moves three
// times the bytes, but a direct read has to pin every page. So the winner depends on how busy the
// machine's memory is, and on the program's pages, and only timing can tell.
//
// Operations go in *rounds* of a few. A way's cost is the least in its latest round, since the
// first two reads of a page are slow. The next round takes the cheaper way. So a cost that was too
// low corrects itself at once, as when ranks came one by one at the start. One that was too high is
// found by a *trial*, a round of the dearer way. Trials become rarer while the choice stands.

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <utility>

namespace lc::engine {

class ReadTrial {
 public:
  static constexpr uint32_t kSamples = 3;
  static constexpr uint32_t kLongestRound = 24;
  static constexpr uint32_t kShortestRest = 16;  // Rounds between trials.
  static constexpr uint32_t kLongestRest = 256;

  // For the next operation.
  bool wants_direct() const { return direct_; }

  // After each operation. They overlap, so one may not have gone as wanted, and some never can.
  void note(bool direct, double cost) {
    if (direct == direct_) {
      least_ = std::min(least_, cost);
      ++samples_;
    }
    if (++length_ == kLongestRound || samples_ == kSamples) end_round();
  }

 private:
  static constexpr double kImpossible = std::numeric_limits<double>::infinity();

  void end_round() {
    costs_[direct_] = std::exchange(least_, kImpossible);
    samples_ = length_ = 0;
    const bool choice = costs_[true] < costs_[false];
    if (std::exchange(choice_, choice) != choice) rested_ = 0, rest_ = kShortestRest;
    const bool is_trial = rested_++ == rest_;
    if (is_trial) rested_ = 0, rest_ = std::min(4 * rest_, kLongestRest);
    direct_ = choice != is_trial;
  }

  bool direct_ = false;  // These four are of this round.
  uint32_t samples_ = 0;
  uint32_t length_ = 0;
  double least_ = kImpossible;
  std::array<double, 2> costs_{};  // Staged, and direct. Zero until tried.
  bool choice_ = false;
  uint32_t rested_ = 0;
  uint32_t rest_ = kShortestRest;
};

}  // namespace lc::engine
