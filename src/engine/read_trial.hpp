#pragma once

// Chooses between staging a node's private inputs and reading them directly. Staging moves three
// times the bytes, but a direct read has to pin every page. So the winner depends on how busy the
// machine's memory is, and on the size of the program's pages, and only a *trial* can tell: a few
// operations are timed in the usual way, and then a few in the other. The least time of each
// counts, since the first meets new pages. Trials become rarer for as long as the choice stands.

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <optional>

namespace lc::engine {

class ReadTrial {
 public:
  static constexpr uint32_t kSamples = 3;
  static constexpr uint32_t kLongestTrial = 48;  // These count operations.
  static constexpr uint32_t kShortestRest = 64;
  static constexpr uint32_t kLongestRest = 1024;

  // For the next operation.
  bool wants_direct() const { return direct_ != (samples_ >= kSamples); }
  bool wants_timing() const { return rest_left_ == 0; }

  struct Sample {
    bool direct;
    double cost;
  };
  // After each operation. They overlap, so one may not have gone as wanted, and some never can.
  void note(std::optional<Sample> sample) {
    if (rest_left_ > 0) {
      --rest_left_;
      return;
    }
    if (sample && sample->direct == wants_direct()) {
      least_cost_[sample->direct] = std::min(least_cost_[sample->direct], sample->cost);
      ++samples_;
    }
    if (++length_ == kLongestTrial || samples_ == 2 * kSamples) choose();
  }

 private:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  void choose() {
    const bool choice = least_cost_[true] < least_cost_[false];
    rest_ = choice == direct_ ? std::clamp(4 * rest_, kShortestRest, kLongestRest) : kShortestRest;
    direct_ = choice;
    rest_left_ = rest_;
    samples_ = length_ = 0;
    least_cost_ = {kUnknown, kUnknown};
  }

  bool direct_ = false;
  uint32_t samples_ = 0;
  uint32_t length_ = 0;
  uint32_t rest_ = 0;
  uint32_t rest_left_ = 0;
  std::array<double, 2> least_cost_{kUnknown, kUnknown};  // Staged, and direct.
};

}  // namespace lc::engine
