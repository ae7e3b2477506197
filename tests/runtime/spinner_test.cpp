#include <gtest/gtest.h>

#include <thread>

#include "base/clock.hpp"
#include "runtime/core_budget.hpp"

namespace lc::runtime {
namespace {

using namespace std::chrono_literals;

// Whether a thread that has been idle for a while at `now` goes on polling.
bool polls_on(Time now, Duration least_time = {}) {
  Spinner spinner(true, 3ms, least_time);
  spinner.spin(now - 100us);
  return spinner.spin(now);
}

void compete_with_a_busy_thread() {
  cpu_set_t one_core{};
  CPU_SET(::sched_getcpu(), &one_core);
  ASSERT_EQ(::sched_setaffinity(0, sizeof one_core, &one_core), 0);
  const std::jthread neighbour([](const std::stop_token& stop) {
    while (!stop.stop_requested()) continue;
  });
  int slices_lost = 0;
  Time now = monotonic_now();
  while (slices_lost < 50 && polls_on(now)) {
    const Time after = monotonic_now();
    slices_lost += after - now > 500us;
    now = after;
  }
  EXPECT_LT(slices_lost, 50);
  EXPECT_TRUE(polls_on(now + 1s));
  EXPECT_TRUE(polls_on(now, 300us));
  EXPECT_FALSE(polls_on(now, 50us));
}

TEST(Spinner, SleepsRatherThanYieldAgainToAThreadThatComputes) {
  std::jthread own_affinity(compete_with_a_busy_thread);
}

}  // namespace
}  // namespace lc::runtime
