#include "runtime/domains.hpp"

#include <hwloc.h>
#include <hwloc/glibc-sched.h>

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include <array>
#include <memory>
#include <set>

#include "base/error.hpp"
#include "engine/domain_board.hpp"

namespace lc::runtime {
namespace {

using Topology = std::unique_ptr<hwloc_topology, void (*)(hwloc_topology_t)>;

// Null if hwloc cannot read it, as when a launcher has left it the file of a newer release.
Topology load_topology() {
  hwloc_topology_t raw = nullptr;
  if (hwloc_topology_init(&raw) != 0) throw_errno(LC_ERR_RESOURCE, "start hwloc");
  Topology topology(raw, hwloc_topology_destroy);
  // The other ranks may be in control groups of their own.
  hwloc_topology_set_flags(
      raw, HWLOC_TOPOLOGY_FLAG_INCLUDE_DISALLOWED | HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
  if (hwloc_topology_load(raw) != 0) topology.reset();
  return topology;
}

hwloc_obj_t smallest_part_with(hwloc_topology_t topology, const cpu_set_t& cpus) {
  const std::unique_ptr<hwloc_bitmap_s, void (*)(hwloc_bitmap_t)> set(hwloc_bitmap_alloc(),
                                                                      hwloc_bitmap_free);
  if (!set) throw std::bad_alloc();
  hwloc_cpuset_from_glibc_sched_affinity(topology, set.get(), &cpus, sizeof cpus);
  hwloc_obj_t part = hwloc_get_obj_covering_cpuset(topology, set.get());
  return part ? part : hwloc_get_root_obj(topology);
}

bool is_guest_on_amd() {
#ifdef __x86_64__
  constexpr unsigned kHypervisorBit = 1U << 31;
  std::array<unsigned, 4> words{};
  __cpuid(1, words[0], words[1], words[2], words[3]);
  return (words[2] & kHypervisorBit) != 0 && __builtin_cpu_is("amd");
#else
  return false;
#endif
}

}  // namespace

std::vector<uint32_t> find_caches(std::span<const cpu_set_t> cpus_of_ranks) {
  std::vector<uint32_t> caches(cpus_of_ranks.size(), kUnknownCache);
  const Topology topology = load_topology();
  if (!topology || (hwloc_topology_is_thissystem(topology.get()) && is_guest_on_amd()))
    return caches;
  for (size_t rank = 0; rank < caches.size(); ++rank) {
    hwloc_obj_t part = smallest_part_with(topology.get(), cpus_of_ranks[rank]);
    while (part && part->type != HWLOC_OBJ_L3CACHE) part = part->parent;
    if (part) caches[rank] = part->logical_index + 1;
  }
  return caches;
}

std::vector<uint32_t> find_domains(std::span<const cpu_set_t> cpus_of_ranks) {
  const Topology topology = load_topology();
  if (!topology) return engine::number_domains(std::vector<uint64_t>(cpus_of_ranks.size()));
  std::vector<hwloc_obj_t> parts;
  for (const cpu_set_t& cpus : cpus_of_ranks) {
    hwloc_obj_t part = smallest_part_with(topology.get(), cpus);
    while (part->parent && part->type != HWLOC_OBJ_L3CACHE && part->memory_arity == 0)
      part = part->parent;
    parts.push_back(part);
  }
  const size_t most = std::max<size_t>(parts.size() / engine::kLeastDomainRanks, 1);
  for (int depth = hwloc_topology_get_depth(topology.get());
       std::set(parts.begin(), parts.end()).size() > most; --depth) {
    for (hwloc_obj_t& part : parts) part = part->depth == depth ? part->parent : part;
  }
  std::vector<uint64_t> labels(parts.size());
  std::ranges::transform(parts, labels.begin(), &hwloc_obj::gp_index);
  return engine::number_domains(labels);
}

}  // namespace lc::runtime
