#include "net/path_test.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

namespace lc::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLost = 1h;

// What a test has found after `span`, in which every dial stays at one stage. `round_trip` gives
// each ping's, or kLost.
bool finds_blocked(bool shaking_hands, const std::function<Duration()>& round_trip,
                   Duration span = 1200ms) {
  PathTest test;
  std::multimap<Time, Time> pongs;
  for (Time now{0}; now < Time(span); now += test.period(now)) {
    for (; !pongs.empty() && pongs.begin()->first <= now; pongs.erase(pongs.begin()))
      test.handle_pong(pongs.begin()->second, pongs.begin()->first);
    test.begin_ping(now, shaking_hands);
    pongs.emplace(now + round_trip(), now);
  }
  return test.is_tcp_blocked();
}

TEST(PathTest, FindsBlockedSynsAlthoughMostPingsAreLost) {
  int pings = 0;
  EXPECT_TRUE(finds_blocked(false, [&] { return ++pings % 4 == 0 ? 1ms : kLost; }));
}

TEST(PathTest, FindsBlockedSynsFarAway) {
  EXPECT_TRUE(finds_blocked(false, [] { return 150ms; }));
}

TEST(PathTest, DoesNotTakeAVeryLongPathForAQueue) {
  const auto steady = [] { return 600ms; };
  EXPECT_TRUE(finds_blocked(false, steady, 3500ms));
}

TEST(PathTest, FindsNothingWithoutPromptPongs) {
  for (const bool shaking_hands : {false, true}) {
    EXPECT_FALSE(finds_blocked(shaking_hands, [] { return kLost; }));
    EXPECT_FALSE(finds_blocked(shaking_hands, [] { return 550ms; }));
    Duration queue = 0ms;
    EXPECT_FALSE(finds_blocked(shaking_hands, [&] { return queue += 30ms; }));
    int pings = 0;
    EXPECT_FALSE(finds_blocked(shaking_hands, [&] { return ++pings % 4 == 0 ? 150ms : 1ms; }));
  }
}

TEST(PathTest, FindsABlockedHandshake) {
  EXPECT_TRUE(finds_blocked(true, [] { return 1ms; }));
}

TEST(PathTest, HeavyLossDoesNotExplainAStuckHandshake) {
  std::mt19937 random(1);
  for (int i = 0; i < 1000; ++i)
    ASSERT_FALSE(finds_blocked(true, [&] { return random() % 3 == 0 ? 1ms : kLost; }));
}

TEST(PathTest, ASynThatIsAnsweredEndsTheCaseAgainstSyns) {
  PathTest test;
  for (int i = 0; i < 10; ++i) test.handle_refusal();
  ASSERT_TRUE(test.is_tcp_blocked());
  test.begin_ping(Time(0), /*shaking_hands=*/true);
  EXPECT_FALSE(test.is_tcp_blocked());
}

}  // namespace
}  // namespace lc::net
