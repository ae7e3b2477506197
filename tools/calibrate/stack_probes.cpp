#include "calibrate/stack_probes.hpp"

#include <set>

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr uint32_t kReach = 4;
// Cores that are mostly idle under full load are not what limits it.
constexpr double kLeastStackShare = 0.25;
// Long enough for quotas to refill, and for TCP to start slowly again.
constexpr Duration kRestedBeat = std::chrono::milliseconds(300);

std::vector<NodeId> neighbours(const ProbeGroup& group) {
  const uint32_t nodes = group.nodes();
  std::set<NodeId> peers;
  for (uint32_t distance = 1; distance <= std::min(kReach, nodes - 1); ++distance) {
    peers.insert({(group.node() + distance) % nodes, (group.node() + nodes - distance) % nodes});
  }
  return {peers.begin(), peers.end()};
}

Traffic bulk_to(std::vector<NodeId> targets, uint32_t frames = StackCosts::kBulkFrames) {
  return {std::move(targets), ProbeGroup::kLoadBytes, frames};
}

// The first half of the nodes send to the second, `shift` places further on.
Traffic across(const ProbeGroup& group, uint32_t shift) {
  const uint32_t half = group.nodes() / 2;
  std::vector<NodeId> targets;
  if (group.node() < half) targets.push_back(half + (group.node() + shift) % half);
  return bulk_to(targets, StackCosts::kPathFrames);
}

// The pairs of across(group, 0), in both directions.
Traffic rested_pairs(const ProbeGroup& group) {
  const uint32_t half = group.nodes() / 2;
  std::vector<NodeId> targets;
  if (group.node() < 2 * half) targets.push_back((group.node() + half) % (2 * half));
  return {targets, ProbeGroup::kLoadBytes, StackCosts::kPathFrames, kRestedBeat};
}

}  // namespace

bool finds_stack(ProbeGroup& group, std::span<const int> cpus, Duration length) {
  // Nodes on one machine would count each other's work.
  const auto& hosts = group.roster().hosts;
  if (std::set(hosts.begin(), hosts.end()).size() < group.nodes()) return false;
  Samples margins;
  for (const CpuCost& cpu_cost : run_traffic(group, cpus, bulk_to(neighbours(group)), length)) {
    margins.add(cpu_cost.others - std::max(cpu_cost.thread, kLeastStackShare * cpu_cost.wall));
  }
  return group.median(group.node() == 0 ? std::optional(margins.median()) : std::nullopt) > 0;
}

StackCosts probe_stack(ProbeGroup& group, std::span<const int> cpus, Duration length) {
  const auto run = [&](const Traffic& traffic, int tenths) {
    return run_traffic(group, cpus, traffic, length * tenths / 10);
  };
  const NodeId sink = group.node() - group.node() % StackCosts::kGroupNodes;
  StackCosts cpu_costs{
      .small = run({neighbours(group), sizeof(double)}, 2),
      .bulk = run(bulk_to(neighbours(group)), 4),
      .fan_in = run(bulk_to(std::vector<NodeId>(group.node() == sink ? 0 : 1, sink)), 2)};
  for (const uint32_t shift : {0, 1}) {
    std::ranges::copy_if(run(across(group, shift), 1), std::back_inserter(cpu_costs.paths),
                         [](const CpuCost& cpu_cost) { return cpu_cost.quick_round > 0; });
  }
  cpu_costs.rested = run(rested_pairs(group), 3);
  return cpu_costs;
}

}  // namespace lc::calibrate
