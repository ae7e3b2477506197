#include "calibrate/stack_probes.hpp"

#include <set>

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr uint32_t kReach = 4;
// Cores that are mostly idle under full load are not what limits it.
constexpr double kLeastStackShare = 0.25;
// Long enough that no quota runs out.
constexpr Duration kFanOutBeat = std::chrono::milliseconds(50);

Traffic bulk_to(std::vector<NodeId> targets, uint32_t frames = StackCosts::kBulkFrames) {
  return {std::move(targets), ProbeGroup::kLoadBytes, frames};
}

// As a late node sends its vector, after a rest.
Traffic fan_out(const ProbeGroup& group) {
  Traffic traffic = bulk_to({});
  traffic.beat = kFanOutBeat;
  if (group.node() % StackCosts::kGroupNodes != 0) return traffic;
  const NodeId end = std::min(group.node() + StackCosts::kGroupNodes, group.nodes());
  for (NodeId other = group.node() + 1; other < end; ++other) traffic.targets.push_back(other);
  return traffic;
}

// The first half of the nodes send to the second, `shift` places further on.
Traffic across(const ProbeGroup& group, uint32_t shift) {
  const uint32_t half = group.nodes() / 2;
  std::vector<NodeId> targets;
  if (group.node() < half) targets.push_back(half + (group.node() + shift) % half);
  return bulk_to(targets, StackCosts::kPathFrames);
}

}  // namespace

bool finds_stack(ProbeGroup& group, std::span<const int> cpus, Duration length) {
  // Nodes on one machine would count each other's work.
  const auto& hosts = group.roster().hosts;
  if (std::set(hosts.begin(), hosts.end()).size() < group.nodes()) return false;
  Samples margins;
  for (const CpuCost& cpu_cost :
       run_traffic(group, cpus, bulk_to(neighbours(group, kReach)), length)) {
    margins.add(cpu_cost.others - std::max(cpu_cost.thread, kLeastStackShare * cpu_cost.wall));
  }
  return group.median(group.node() == 0 ? std::optional(margins.median()) : std::nullopt) > 0;
}

StackCosts probe_stack(ProbeGroup& group, std::span<const int> cpus, Duration length) {
  const auto run = [&](const Traffic& traffic, int tenths) {
    return run_traffic(group, cpus, traffic, length * tenths / 10);
  };
  StackCosts cpu_costs{.small = run({neighbours(group, kReach), sizeof(double)}, 2)};
  FreezeWatch watch(group.node(), cpus.front());
  cpu_costs.bulk = run(bulk_to(neighbours(group, kReach)), 4);
  cpu_costs.bulk_freezes = group.gather(watch.stop(Time(0)));
  cpu_costs.fan_out = run(fan_out(group), 2);
  for (const uint32_t shift : {0, 1}) {
    std::ranges::copy_if(run(across(group, shift), 1), std::back_inserter(cpu_costs.paths),
                         [](const CpuCost& cpu_cost) { return cpu_cost.quick_round > 0; });
  }
  return cpu_costs;
}

}  // namespace lc::calibrate
