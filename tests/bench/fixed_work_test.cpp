#include "bench/fixed_work.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/clock.hpp"

namespace lc::bench {
namespace {

using namespace std::chrono_literals;

TEST(FixedWork, TwoThreadsOnOneCoreTakeTwiceAsLong) {
  constexpr Duration kAmount = 50ms;
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  const auto work = [&] {
    sched_setaffinity(0, sizeof one_core, &one_core);
    FixedWork().run(kAmount);
  };
  const Time start = monotonic_now();
  {
    const std::jthread first(work);
    const std::jthread second(work);
  }
  EXPECT_GT(monotonic_now() - start, 1.9 * kAmount);
}

}  // namespace
}  // namespace lc::bench
