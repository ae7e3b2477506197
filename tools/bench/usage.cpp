#include "bench/usage.hpp"

#include <ctime>
#include <fstream>
#include <string>

namespace lc::bench {
namespace {

// From a line such as "VmRSS:   1234 kB"; 0 if the kernel has none.
int64_t bytes_in(const char* path, std::string_view label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return std::stoll(line.substr(label.size())) * kKiB;
  }
  return 0;
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Duration cpu_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }
Duration thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

// The kernel keeps no peak of the proportional size, so what has been given back counts in full.
int64_t peak_memory_bytes() {
  const int64_t given_back =
      bytes_in("/proc/self/status", "VmHWM:") - bytes_in("/proc/self/status", "VmRSS:");
  return bytes_in("/proc/self/smaps_rollup", "Pss:") + given_back;
}

}  // namespace lc::bench
