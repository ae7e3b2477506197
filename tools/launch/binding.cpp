#include "launch/binding.hpp"

#include <fmt/format.h>
#include <hwloc.h>
#include <sched.h>

#include <climits>
#include <memory>

#include "base/error.hpp"

namespace lc::launch {
namespace {

using Topology = std::unique_ptr<hwloc_topology, void (*)(hwloc_topology_t)>;
// Room for 16,384 hardware threads, where one cpu_set_t has 1,024.
using CpuMask = std::array<cpu_set_t, 16>;

Topology load_allowed_topology() {
  hwloc_topology_t raw = nullptr;
  if (hwloc_topology_init(&raw) != 0) throw_errno(LC_ERR_RESOURCE, "start hwloc");
  Topology topology(raw, hwloc_topology_destroy);
  hwloc_topology_set_flags(raw, HWLOC_TOPOLOGY_FLAG_IS_THISSYSTEM |
                                    HWLOC_TOPOLOGY_FLAG_RESTRICT_TO_CPUBINDING |
                                    HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
  if (hwloc_topology_load(raw) != 0) {
    throw_errno(LC_ERR_RESOURCE, "read this machine's topology (--bind none does without)");
  }
  return topology;
}

Cpus list_cpus(hwloc_const_cpuset_t set) {
  Cpus cpus;
  for (int cpu = hwloc_bitmap_first(set); cpu >= 0; cpu = hwloc_bitmap_next(set, cpu)) {
    cpus.push_back(cpu);
  }
  return cpus;
}

std::vector<Cpus> share_evenly(hwloc_topology_t topology, uint32_t ranks) {
  hwloc_obj_t root = hwloc_get_root_obj(topology);
  std::vector<hwloc_cpuset_t> sets(ranks);
  hwloc_distrib(topology, &root, 1, sets.data(), ranks, INT_MAX, 0);
  std::vector<Cpus> plan;
  for (hwloc_cpuset_t set : sets) {
    plan.push_back(list_cpus(set));
    hwloc_bitmap_free(set);
  }
  return plan;
}

std::vector<Cpus> one_core_each(hwloc_topology_t topology, uint32_t ranks) {
  const int depth = hwloc_get_type_or_below_depth(topology, HWLOC_OBJ_CORE);
  const uint32_t cores = hwloc_get_nbobjs_by_depth(topology, depth);
  std::vector<Cpus> plan;
  for (uint32_t rank = 0; rank < ranks; ++rank) {
    plan.push_back(list_cpus(hwloc_get_obj_by_depth(topology, depth, rank % cores)->cpuset));
  }
  return plan;
}

}  // namespace

std::vector<Cpus> plan_binding(uint32_t ranks, Binding binding) {
  if (binding == Binding::kCore) return one_core_each(load_allowed_topology().get(), ranks);
  // When ranks share cores and some of them are late, only the kernel can keep the cores busy.
  if (binding == Binding::kNone || ranks > allowed_cpu_count()) return std::vector<Cpus>(ranks);
  return share_evenly(load_allowed_topology().get(), ranks);
}

uint32_t allowed_cpu_count() {
  CpuMask mask{};
  if (::sched_getaffinity(0, sizeof mask, mask.data()) != 0) return 1;
  return CPU_COUNT_S(sizeof mask, mask.data());
}

std::string describe_topology() {
  const Topology topology = load_allowed_topology();
  const auto count = [&](hwloc_obj_type_t type) {
    return hwloc_get_nbobjs_by_type(topology.get(), type);
  };
  return fmt::format("sockets {}, NUMA nodes {}, L3 caches {}, cores {}, threads {}, memory {} GiB",
                     count(HWLOC_OBJ_PACKAGE), count(HWLOC_OBJ_NUMANODE), count(HWLOC_OBJ_L3CACHE),
                     count(HWLOC_OBJ_CORE), count(HWLOC_OBJ_PU),
                     hwloc_get_root_obj(topology.get())->total_memory / (1024 * kMiB));
}

void bind_to(const Cpus& cpus) {
  if (cpus.empty()) return;
  CpuMask mask{};
  for (const uint32_t cpu : cpus) CPU_SET_S(cpu, sizeof mask, mask.data());
  ::sched_setaffinity(0, sizeof mask, mask.data());
}

}  // namespace lc::launch
