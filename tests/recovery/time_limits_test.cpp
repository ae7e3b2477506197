// The detector's timers, case by case. Times are in milliseconds.

#include "protocol/detection/time_limits.hpp"

#include <gtest/gtest.h>

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;

const Timing kTiming(2s, 60s);

TEST(TimeLimits, Patience) {
  const struct {
    const char* what;
    std::optional<RoundTrips> round_trips;
    size_t communicators;
    Duration expected;
    uint32_t nodes = 8;
  } cases[] = {
      {"a quick network", RoundTrips{100us, 100us}, 1, 1420ms},
      {"the slowest that outlasts every stall", RoundTrips{20ms, 20ms}, 1, 1400ms},
      {"a short queue", RoundTrips{1ms, 60ms}, 1, 1420ms},
      {"a long queue", RoundTrips{1ms, 400ms}, 1, 1000ms},
      {"a slow network", RoundTrips{160ms, 160ms}, 1, 700ms},
      {"one too slow for any verdict", RoundTrips{800ms, 800ms}, 1, 650ms},
      {"nothing measured", std::nullopt, 1, 750ms},
      {"a thousand communicators", RoundTrips{}, 1000, 1420ms},
      {"thousands", RoundTrips{}, 3000, 950ms},
      {"a verdict is still promised", RoundTrips{100ms, 100ms, 1ms}, 1, 1000ms, 256},
      {"an overloaded machine of many", RoundTrips{200ms, 400ms, 1ms}, 1, 1420ms, 256},
      {"the alarm needs the time", RoundTrips{400ms, 500ms, 1ms}, 1, 1050ms, 256},
      {"and more of it", RoundTrips{400ms, 500ms, 1ms}, 1, 850ms, 1000},
      {"many on a slow network", RoundTrips{160ms, 160ms, 160ms}, 1, 700ms, 256},
  };
  for (const auto& [what, round_trips, communicators, expected, nodes] : cases) {
    const auto for_verdict =
        round_trips ? std::optional(time_for_verdict(kTiming, *round_trips, nodes)) : std::nullopt;
    EXPECT_EQ(patience(kTiming, for_verdict, communicators), expected) << what;
  }
}

TEST(TimeLimits, OfASilentPeer) {
  using enum SilentPeer::Queue;
  const struct {
    const char* what;
    SilentPeer peer;
    Duration left;
  } cases[] = {
      {"a stall and a gap", {.patience = 1420ms, .unheard = 1400ms}, 20ms},
      {"longer", {.patience = 1420ms, .unheard = 1420ms}, 0ms},
      {"its path opens", {.patience = 1420ms, .grace = 5s, .unheard = 1420ms}, 5s},
      {"an own pause counts", {.patience = 1420ms, .unheard = 900ms, .own_pause = 500ms}, 20ms},
      {"but leaves time to resume", {.patience = 1420ms, .unheard = 100ms, .own_pause = 9s}, 650ms},
      {"it is back and deaf",
       {.patience = 1420ms, .unheard = 1400ms, .deaf_since_return = 0ms, .round_trip = 5ms},
       160ms},
      {"and stays so", {.patience = 1420ms, .unheard = 1550ms, .deaf_since_return = 150ms}, 0ms},
      {"after a short pause",
       {.patience = 1420ms, .unheard = 900ms, .deaf_since_return = 500ms},
       520ms},
      {"a late heartbeat", {.patience = 1420ms, .last_lag = 500ms}, 920ms},
      {"a very late one", {.patience = 1420ms, .last_lag = 1200ms}, 650ms},
      {"a queue has come", {.patience = 650ms, .queue = kMeanwhile}, 1420ms},
      {"and still stands", {.patience = 650ms, .queue = kStill, .since_sent = 200ms}, 1500ms},
      {"up to the deadline", {.patience = 650ms, .queue = kStill, .last_lag = 600ms}, 1250ms},
  };
  for (const auto& [what, peer, left] : cases) EXPECT_EQ(time_left(kTiming, peer), left) << what;
}

TEST(TimeLimits, OfAStalledLink) {
  const Duration limit = link_limit(kTiming, 0s, 1);
  const struct {
    const char* what;
    StalledLink link;
    Duration left;
  } cases[] = {
      {"a stall", {limit, 1300ms}, 150ms},
      {"congestion, while probes are answered", {limit, 0ms}, 1450ms},
      {"the answers stop later", {limit, 650ms}, 800ms},
      {"they may be in a queue", {limit, 1500ms, true}, 50ms},
      {"the link died in an own pause", {link_limit(kTiming, 400ms, 1), 1s}, 50ms},
      {"in a long one", {link_limit(kTiming, 9s, 1), 700ms}, 50ms},
  };
  for (const auto& [what, link, left] : cases) EXPECT_EQ(time_left(kTiming, link), left) << what;
}

}  // namespace
}  // namespace lc::protocol::recovery
