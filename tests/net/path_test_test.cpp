#include "net/path_test.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace lc::net {
namespace {

using namespace std::chrono_literals;
using Finding = PathTest::Finding;
using Ping = PathTest::Ping;

// What a test has found after 1.2 s, in which every dial stays at one stage.
Finding find(bool shaking_hands, const std::function<bool(Ping)>& is_answered,
             Duration round_trip = 1ms) {
  PathTest test;
  for (Time now{0}; now < Time(1200ms); now += test.period(now)) {
    if (is_answered(test.begin_ping(now, shaking_hands))) test.handle_pong(now, now + round_trip);
  }
  return test.finding();
}

TEST(PathTest, FindsBlockedSynsAlthoughMostPingsAreLost) {
  int pings = 0;
  EXPECT_EQ(find(false, [&](Ping) { return ++pings % 4 == 0; }), Finding::kTcpIsBlocked);
}

TEST(PathTest, FindsNothingWithoutPromptPongs) {
  for (const bool shaking_hands : {false, true}) {
    EXPECT_EQ(find(shaking_hands, [](Ping) { return false; }), Finding::kNone);
    EXPECT_EQ(find(
                  shaking_hands, [](Ping) { return true; }, 150ms),
              Finding::kNone);
  }
}

TEST(PathTest, TellsASmallMtuFromAFirewallAndFromAFullQueue) {
  EXPECT_EQ(find(true, [](Ping ping) { return ping != Ping::kLong; }), Finding::kMtuIsTooSmall);
  EXPECT_EQ(find(true, [](Ping) { return true; }), Finding::kTcpIsBlocked);
  int long_pings = 0;
  EXPECT_EQ(find(true, [&](Ping ping) { return ping != Ping::kLong || ++long_pings % 10 == 0; }),
            Finding::kNone);
}

TEST(PathTest, HeavyLossDoesNotExplainAStuckHandshake) {
  std::mt19937 random(1);
  for (int i = 0; i < 1000; ++i)
    ASSERT_EQ(find(true, [&](Ping) { return random() % 3 == 0; }), Finding::kNone);
}

TEST(PathTest, ASynThatIsAnsweredEndsTheCaseAgainstSyns) {
  PathTest test;
  for (int i = 0; i < 10; ++i) test.handle_refusal();
  ASSERT_EQ(test.finding(), Finding::kTcpIsBlocked);
  test.begin_ping(Time(0), /*shaking_hands=*/true);
  EXPECT_EQ(test.finding(), Finding::kNone);
}

}  // namespace
}  // namespace lc::net
