#include "calibrate/freeze_watch.hpp"

#include <sched.h>

#include "base/clock.hpp"

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 2ms;
// Less is what any wake-up may take, which is measured apart.
constexpr Duration kShortestFreeze = 1ms;

void take_over_core(int cpu) {
  cpu_set_t set{};
  CPU_SET(cpu, &set);
  ::sched_setaffinity(0, sizeof set, &set);
  const sched_param priority{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_FIFO, &priority);
}

}  // namespace

FreezeWatch::FreezeWatch(NodeId node, int cpu)
    : thread_([this, node, cpu](const std::stop_token& token) {
        take_over_core(cpu);
        while (!token.stop_requested()) {
          const Time due = monotonic_now() + kTick;
          std::this_thread::sleep_for(kTick);
          const Duration late = monotonic_now() - due;
          if (late < kShortestFreeze) continue;
          freezes_.push_back({1.0 * node, 1.0 * node, 1.0 * due.count(), 1.0 * late.count()});
        }
      }) {}

std::vector<Delay> FreezeWatch::stop(Time origin) {
  thread_.request_stop();
  thread_.join();
  for (Delay& freeze : freezes_) freeze.start_ns -= origin.count();
  std::erase_if(freezes_, [](const Delay& freeze) { return freeze.start_ns < 0; });
  return std::move(freezes_);
}

}  // namespace lc::calibrate
