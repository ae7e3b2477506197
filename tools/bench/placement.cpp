#include "bench/placement.hpp"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <fstream>
#include <string>

#include "base/error.hpp"

namespace lc::bench {
namespace {

// A rank's affinity is its machine and then its cores, one bit each.
constexpr size_t kMaskWords = 8;
constexpr size_t kAffinityWords = 1 + kMaskWords;
using Affinity = std::span<int64_t>;

void fill_own_affinity(Affinity affinity) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) {
    throw_errno(LC_ERR_RESOURCE, "find this rank's cores");
  }
  affinity[0] = machine_id();
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) affinity[1 + cpu / 64 % kMaskWords] |= uint64_t{1} << cpu % 64;
  }
}

int common_cores(Affinity a, Affinity b) {
  if (a[0] != b[0]) return 0;
  int cores = 0;
  for (size_t word = 1; word < kAffinityWords; ++word) {
    cores += std::popcount(static_cast<uint64_t>(a[word] & b[word]));
  }
  return cores;
}

}  // namespace

// Virtual machines restored from one snapshot have one boot id, hence the host name as well.
int64_t machine_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  return static_cast<int64_t>(std::hash<std::string>{}(boot_id + host.data()));
}

Placement find_placement(Collectives& job) {
  std::vector<int64_t> affinities(job.size() * kAffinityWords);
  const auto affinity_of = [&](Rank rank) {
    return Affinity(affinities).subspan(rank * kAffinityWords, kAffinityWords);
  };
  const Affinity own = affinity_of(job.rank());
  fill_own_affinity(own);
  job.combine(affinities, Combine::kSum);

  Placement placement;
  int rivals = 0;
  for (Rank rank = 0; rank < job.size(); ++rank) {
    placement.one_machine &= affinity_of(rank)[0] == own[0];
    rivals += common_cores(affinity_of(rank), own) > 0;
  }
  placement.ranks_per_core = static_cast<double>(rivals) / common_cores(own, own);
  return placement;
}

}  // namespace lc::bench
