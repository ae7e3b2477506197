#pragma once

#include <array>
#include <span>
#include <vector>

namespace lc::peers {

// The vector and its sum. In place, two buffers take turns, since the player writes the next input
// before it has checked the last sum.
class VectorBuffers {
 public:
  VectorBuffers(size_t count, bool in_place)
      : buffers_{std::vector<double>(count), std::vector<double>(count)}, in_place_(in_place) {}

  size_t turn() const { return turn_; }
  std::span<double> buffer(size_t turn) { return buffers_[turn]; }
  std::span<double> input() { return buffers_[turn_]; }
  std::span<double> output() { return buffers_[in_place_ ? turn_ : 1]; }

  // Returns the sum of the step that has just ended.
  std::span<const double> finish_step() {
    const std::span<const double> sum = output();
    if (in_place_) turn_ ^= 1;
    return sum;
  }

 private:
  std::array<std::vector<double>, 2> buffers_;
  const bool in_place_;
  size_t turn_ = 0;
};

}  // namespace lc::peers
