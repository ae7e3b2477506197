#include "calibrate/core_usage.hpp"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "base/clock.hpp"

namespace lc::calibrate {

Duration thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Idle time is measured, where the other columns are sampled at each tick and can miss short work.
CoreUsage CoreUsage::of(std::span<const int> cpus) {
  enum Column { kIdle = 3, kIoWait = 4, kSteal = 7, kColumns };
  const Duration tick = Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK);
  CoreUsage usage{thread_cpu_time(), monotonic_now() * std::ssize(cpus), Duration::zero()};
  std::ifstream accounts("/proc/stat");
  for (std::string name; accounts >> name && name.starts_with("cpu");) {
    std::array<int64_t, kColumns> ticks{};
    for (int64_t& column : ticks) accounts >> column;
    accounts.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
    if (name == "cpu" || std::ranges::count(cpus, std::stoi(name.substr(3))) == 0) continue;
    usage.busy -= tick * (ticks[kIdle] + ticks[kIoWait]);
    usage.stolen += tick * ticks[kSteal];
  }
  return usage;
}

}  // namespace lc::calibrate
