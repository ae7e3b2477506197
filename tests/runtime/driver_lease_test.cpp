#include "runtime/driver_lease.hpp"

#include <gtest/gtest.h>

#include <future>

#include "base/clock.hpp"

namespace lc::runtime {
namespace {

using namespace std::chrono_literals;

// As the engine's thread does. Returns how often it woke.
std::future<int> sleep_through(DriverLease& lease) {
  return std::async(std::launch::async, [&lease] {
    int wakes = 0;
    for (; lease.is_held(monotonic_now()); ++wakes) lease.await_end();
    return wakes;
  });
}

TEST(DriverLease, TheThreadDoesNotWakeWhileItIsRenewed) {
  constexpr Duration kLength = 500ms;
  DriverLease lease(kLength);
  lease.renew(monotonic_now());
  std::future<int> wakes = sleep_through(lease);
  Time now = monotonic_now();
  for (const Time end = now + 4 * kLength; now < end; lease.renew(now = monotonic_now()))
    ASSERT_EQ(wakes.wait_for(1ms), std::future_status::timeout);
  EXPECT_LE(wakes.get(), 2);
  EXPECT_GE(monotonic_now(), now + kLength);
}

TEST(DriverLease, GivingItBackWakesTheThreadAtAnyInstant) {
  DriverLease lease(1min);
  for (int turn = 0; turn < 300; ++turn) {
    lease.renew(monotonic_now());
    std::future<int> wakes = sleep_through(lease);
    wakes.wait_for(turn * 1us);
    lease.give_back();
    ASSERT_EQ(wakes.wait_for(20s), std::future_status::ready);
  }
}

}  // namespace
}  // namespace lc::runtime
