#include "net/send_throttle.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "net/stall_clock.hpp"

namespace lc::net {
namespace {

using namespace std::chrono_literals;

// A sender that always has data and a window of 1 MB, and a link with one queue.
class Path {
 public:
  // Returns the share of the link that was used.
  double run(Duration span) {
    const double before = carried_bytes_;
    for (const Time end = now_ + span; now_ < end;) step();
    return (carried_bytes_ - before) / (link_bytes_per_s * (span / 1.0s));
  }
  Duration own_queue() const { return Duration(int64_t(queued_bytes_ / link_bytes_per_s * 1e9)); }
  bool limited() const { return throttle_.limit_bytes_per_s().has_value(); }

  double link_bytes_per_s = 1e9;
  Duration foreign_queue{0};
  bool stalled = false;

 private:
  static constexpr double kWindowBytes = 1e6;

  void step() {
    now_ += 1ms;
    const double allowed = throttle_.limit_bytes_per_s().value_or(UINT64_MAX) / 1000.0;
    const double sent = std::min(allowed, kWindowBytes - in_flight_bytes_);
    in_flight_bytes_ += sent;
    queued_bytes_ += sent;
    const double carried = stalled ? 0 : std::min(queued_bytes_, link_bytes_per_s / 1000);
    queued_bytes_ -= carried;
    carried_bytes_ += carried;
    if (queued_bytes_ == 0) emptied_at_ = now_;
    answers_.emplace_back(now_ + foreign_queue, carried);
    for (; !answers_.empty() && answers_.front().first <= now_; answers_.pop_front()) {
      delivered_bytes_ += answers_.front().second;
      in_flight_bytes_ -= answers_.front().second;
    }
    if (now_ % kStallCheckPeriod != 0s) return;
    const Duration waited = std::min(own_queue(), now_ - emptied_at_);
    const Duration round_trip = stalled ? 1s : waited + foreign_queue + 1us;
    throttle_.observe(now_, {uint64_t(std::exchange(delivered_bytes_, 0)),
                             uint64_t(in_flight_bytes_ + 0.5), round_trip});
  }

  SendThrottle throttle_;
  Time now_{0};
  Time emptied_at_{0};
  double in_flight_bytes_ = 0;
  double queued_bytes_ = 0;
  double carried_bytes_ = 0;
  double delivered_bytes_ = 0;
  std::deque<std::pair<Time, double>> answers_;
};

TEST(SendThrottle, LeavesAHealthyPathAloneEvenAfterAStall) {
  Path path;
  path.run(1s);
  path.stalled = true;
  path.run(1s);
  path.stalled = false;
  for (int i = 0; i < 20; ++i) {
    EXPECT_FALSE(path.limited());
    path.run(50ms);
  }
}

TEST(SendThrottle, KeepsTheQueueOfANarrowedLinkShortAndLetsGoWhenItWidens) {
  Path path;
  path.run(1s);
  path.link_bytes_per_s = 1e6;
  path.run(200ms);
  EXPECT_TRUE(path.limited());
  path.run(1800ms);
  double used = 0;
  for (int i = 0; i < 100; ++i) {
    EXPECT_LT(path.own_queue(), 300ms);
    used += path.run(100ms) / 100;
  }
  EXPECT_GT(used, 0.8);
  path.link_bytes_per_s = 1e9;
  path.run(1500ms);
  EXPECT_FALSE(path.limited());
}

// 5 Mbit/s in packets of 64 KiB. Each answer moves TCP's round trip only an eighth of the way.
TEST(SendThrottle, BeginsAtTheSecondAnswerFromALinkThatPassesLargePackets) {
  constexpr uint64_t kPacketBytes = 64 * kKiB;
  SendThrottle throttle;
  Duration round_trip = 100us;
  for (int check = 0; check <= 4; ++check) {
    const Time now = check * kStallCheckPeriod;
    const bool answered = check % 2 == 0;
    if (answered) round_trip += (now - round_trip) / 8;
    throttle.observe(now, {answered ? kPacketBytes : 0, 10 * kPacketBytes, round_trip});
  }
  EXPECT_TRUE(throttle.limit_bytes_per_s());
}

TEST(SendThrottle, DoesNotYieldForLongToOtherPeoplesQueue) {
  Path path;
  path.link_bytes_per_s = 1e6;
  path.foreign_queue = 500ms;
  path.run(6s);
  EXPECT_GT(path.run(20s), 0.95);
}

}  // namespace
}  // namespace lc::net
