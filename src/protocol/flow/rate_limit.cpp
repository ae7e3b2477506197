#include "protocol/flow/rate_limit.hpp"

#include <algorithm>
#include <utility>

namespace lc::protocol {

namespace {

// TCP is asked about its losses this often.
constexpr Duration kShortestEpoch = std::chrono::milliseconds(50);
// A link is only found to have become quicker by sending faster than it was.
constexpr double kFirstGain = 1.03;
// The rate is that of the best batches, which a token bucket lets through too fast.
constexpr double kLeastGain = 0.95;
constexpr double kMostGain = 2;
constexpr double kGainKept = 0.9;
// Times the calm epochs so far, so that the limit is lifted after about thirty.
constexpr double kGainStep = 0.002;
// A loss costs far more than a queue, so the rate is not raised again for this many epochs.
constexpr int32_t kEpochsHeldAfterLoss = 64;
// One stall delays everything that is in flight, so it takes evidence twice within this many.
constexpr int32_t kEpochsToConfirm = 4;
constexpr uint32_t kLeastDelays = 4;
// What a link delivers also depends on the senders' limits. If a limit followed every fall, they
// could drag each other down.
constexpr double kFallFollowed = 0.75;

}  // namespace

void RateLimit::follow(double link_bytes_per_ns) {
  const bool rose = link_bytes_per_ns > link_bytes_per_ns_;
  // A link that delivers more has only borne out the rate, which need not rise again.
  if (rose && gain_ > 0)
    gain_ = std::max(std::min(gain_, kFirstGain), bytes_per_ns() / link_bytes_per_ns);
  if (rose || gain_ == 0 || link_bytes_per_ns < kFallFollowed * link_bytes_per_ns_)
    link_bytes_per_ns_ = link_bytes_per_ns;
}

void RateLimit::end_epoch(Time now, double link_bytes_per_ns) {
  const Epoch epoch = std::exchange(epoch_, {.earliest_end = now + kShortestEpoch});
  // Losses on the way to just one of several peers are that peer's trouble.
  const bool lost = epoch.losers.count >= epoch.receivers.count;
  const bool delayed = epoch.delays >= kLeastDelays && 2 * epoch.long_delays > epoch.delays;
  follow(link_bytes_per_ns);
  if (lost || delayed) {
    // Losses lower what a link delivers, so the first rate is too low, and should rise at once.
    const bool overshot = lost && gain_ > kFirstGain;
    const bool confirmed = gain_ > 0 || calm_epochs_ < kEpochsToConfirm;
    if (confirmed && link_bytes_per_ns_ > 0)
      gain_ = gain_ == 0 ? kFirstGain : std::max(kLeastGain, kGainKept * gain_);
    calm_epochs_ = overshot ? -kEpochsHeldAfterLoss : std::min(calm_epochs_, 0);
    return;
  }
  calm_epochs_ = std::min(calm_epochs_ + 1, INT16_MAX);
  if (gain_ > 0) gain_ += kGainStep * std::max(calm_epochs_, 0);
  if (gain_ > kMostGain) gain_ = 0;
}

}  // namespace lc::protocol
