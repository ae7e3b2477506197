#include "mpi/wait_clock.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace lc::mpi {
namespace {

using namespace std::chrono_literals;

int nap() {
  std::this_thread::sleep_for(2ms);
  return 0;
}

TEST(WaitClock, CountsANestedCallOnce) {
  WaitClock clock;
  const Time start = monotonic_now();
  clock.time([&] { return clock.time(nap); });
  const Duration waited = clock.take();
  EXPECT_GE(waited, 2ms);
  EXPECT_LE(waited, monotonic_now() - start);
  EXPECT_EQ(clock.take(), 0ns);
}

TEST(WaitClock, TestsWithWorkInBetweenAreNoWait) {
  WaitClock clock;
  for (const bool done : {false, false, true}) {
    clock.note_test(done);
    nap();
  }
  EXPECT_EQ(clock.take(), 0ns);
}

TEST(WaitClock, RestsAmongThickCallsAndThenResumes) {
  WaitClock clock;
  const auto is_timed = [&] {
    clock.time([] { return 0; });
    return clock.take() > 0ns;
  };
  int timed = 0;
  for (int call = 0; call < 100'000; ++call) timed += is_timed();
  EXPECT_GT(timed, 1000);
  EXPECT_LT(timed, 20'000);
}

}  // namespace
}  // namespace lc::mpi
