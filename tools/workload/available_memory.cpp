#include "workload/available_memory.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/types.hpp"

namespace lc::workload {
namespace {

uint64_t machine_available_bytes() {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word;) {
    if (uint64_t kib = 0; word == "MemAvailable:" && file >> kib) return kib * kKiB;
  }
  return UINT64_MAX;
}

// The lowest limit of this process's group and those above it. A file that says "max" has none.
uint64_t group_limit_bytes() {
  uint64_t least = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(4);; group = group.parent_path()) {
      std::ifstream file("/sys/fs/cgroup" / group / "memory.max");
      if (uint64_t limit = 0; file >> limit) least = std::min(least, limit);
      if (group.empty()) break;
    }
  }
  return least;
}

}  // namespace

uint64_t available_memory_bytes() {
  rlimit address_space{};
  getrlimit(RLIMIT_AS, &address_space);
  return std::min<uint64_t>(
      {machine_available_bytes(), group_limit_bytes(), address_space.rlim_cur});
}

}  // namespace lc::workload
