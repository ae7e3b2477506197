#pragma once

// Tells a delay that stands out from those that a node's payloads usually have, to any receiver. So
// no setting has to say what is long on this network, nor how much delays scatter on it.
//
// A delay stands out beyond a *fence*, as in a box plot: the upper quartile plus a multiple of
// the distance between the quartiles. Each is a single number, which every sample nudges its way.

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.hpp"

namespace lc::protocol {

class UsualDelay {
 public:
  // `width` is that multiple.
  explicit UsualDelay(float width) : width_(width) {}

  // For a fair sample of all payloads.
  void observe(Duration delay) {
    const float sample = std::max<float>(delay.count(), 1);
    if (samples_ == 0) lower_ns_ = upper_ns_ = sample;
    if (samples_ < kSettledSamples) step_ = 2.0F / (3 + samples_++);
    lower_ns_ *= 1 + step_ * (sample > lower_ns_ ? 0.25F : -0.75F);
    upper_ns_ *= 1 + step_ * (sample > upper_ns_ ? 0.75F : -0.25F);
  }
  // How far the delay is beyond the fence. Not positive, if it is usual.
  Duration judge(JobRank to, Duration delay) {
    if (std::exchange(latest_to_, to) != to)
      latest_ns_ = {0, latest_ns_[0], latest_ns_[1], latest_ns_[2]};
    latest_ns_[0] = delay.count();
    return known() ? delay - fence() : Duration::zero();
  }

  bool known() const { return samples_ >= kLeastSamples; }
  Duration upper_quartile() const { return Duration(static_cast<int64_t>(upper_ns_)); }
  Duration fence() const {
    const float scatter_ns = std::max(upper_ns_ - lower_ns_, kLeastScatter * upper_ns_);
    // What the latest receivers all have in common is on this node's own link.
    const auto [a, b, c, d] = latest_ns_;
    const float common_ns = std::max(0.0F, std::min(std::min(a, b), std::min(c, d)) - lower_ns_);
    return Duration(static_cast<int64_t>(upper_ns_ + width_ * scatter_ns + common_ns));
  }

 private:
  static constexpr uint32_t kLeastSamples = 128;
  // From then on, a burst of a vector's length moves the quartiles by a fraction at most.
  static constexpr uint32_t kSettledSamples = 256;
  static constexpr float kLeastScatter = 0.1F;

  float width_;
  float lower_ns_ = 0;
  float upper_ns_ = 0;
  float step_ = 0;
  uint32_t samples_ = 0;
  JobRank latest_to_ = 0;
  std::array<float, 4> latest_ns_{};
};

}  // namespace lc::protocol
