#include "engine/driver_lease.hpp"

#include <gtest/gtest.h>

#include <future>

#include "shm/wait_queue.hpp"

namespace lc::engine {
namespace {

using namespace std::chrono_literals;

TEST(DriverLease, TheThreadLooksLessOftenUntilThereIsABreak) {
  DriverLease lease;
  Time now = 1s;
  const auto drive_for = [&](Duration time) {
    for (const Time end = now + time; now < end; now += 100us) lease.renew(now);
    return lease.time_to_next_look(now);
  };
  EXPECT_EQ(drive_for(1ms), 200us);
  EXPECT_EQ(drive_for(7ms), 1ms);
  EXPECT_EQ(drive_for(1s), 2ms);
  EXPECT_TRUE(lease.is_held(now));
  now += 200us;
  EXPECT_FALSE(lease.is_held(now));
  EXPECT_EQ(drive_for(1ms), 200us);
}

TEST(DriverLease, TheThreadNapsOnlyBetweenBriefCallsThatTheRankDrives) {
  DriverLease lease;
  const auto call_briefly = [&](uint32_t calls) {
    while (calls-- > 0) EXPECT_FALSE(lease.note_call(true));
    lease.renew(1s);
    return lease.allows_nap(1s + 10ms);
  };
  EXPECT_FALSE(call_briefly(DriverLease::kBriefCallsBeforeNaps - 1));
  EXPECT_TRUE(call_briefly(1));
  EXPECT_FALSE(lease.allows_nap(1s + 50ms));
  lease.give_back();
  EXPECT_FALSE(lease.allows_nap(1s));
  EXPECT_TRUE(call_briefly(1));
  EXPECT_TRUE(lease.note_call(false));
  EXPECT_FALSE(lease.allows_nap(1s));
  EXPECT_FALSE(call_briefly(1));
  EXPECT_FALSE(lease.note_call(false));
}

TEST(DriverLease, GivingItBackWakesTheThreadAtAnyInstant) {
  DriverLease lease;
  shm::WaitQueue given_back{};
  for (int turn = 0; turn < 300; ++turn) {
    lease.renew(1s);
    auto woken = std::async(std::launch::async, [&] {
      given_back.sleep_unless([&] { return !lease.is_held(1s); }, 1min);
    });
    woken.wait_for(turn * 1us);
    lease.give_back();
    given_back.wake();
    ASSERT_EQ(woken.wait_for(20s), std::future_status::ready);
  }
}

}  // namespace
}  // namespace lc::engine
