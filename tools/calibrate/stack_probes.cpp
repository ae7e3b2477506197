#include "calibrate/stack_probes.hpp"

#include <set>

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr uint32_t kReach = 4;
// Cores that are mostly idle under full load are not what limits it.
constexpr double kLeastStackShare = 0.25;
// A collective talks to about this many on either side, and after a rest, which makes packets more
// expensive.
constexpr uint32_t kWideReach = 16;
constexpr Duration kRest = std::chrono::milliseconds(25);
// One node in so many fans out at a time.
constexpr uint32_t kFanOutTurns = 8;
constexpr uint64_t kFanOutBytes = 4 * kMiB;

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

// As a late node sends its input, and the owner of a piece its result.
void probe_fan_out(ProbeGroup& group, std::span<const int> cpus, Duration length,
                   StackCosts& cpu_costs) {
  Traffic traffic = bulk_to(neighbours(group, kWideReach));
  traffic.frames = kFanOutBytes / traffic.frame_bytes / traffic.targets.size();
  traffic.beat = kFanOutTurns * kRest;
  traffic.offset = group.node() % kFanOutTurns * kRest;
  std::vector<double> turns_ns;
  traffic.on_round = [&](Time start, std::span<const Time> receipts) {
    turns_ns.push_back((std::ranges::max(receipts) - start).count());
  };
  run_traffic(group, cpus, traffic, length);
  cpu_costs.fan_out_bytes = 1.0 * traffic.frame_bytes * traffic.frames * traffic.targets.size();
  cpu_costs.fan_out_ns = group.gather(std::move(turns_ns));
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
  StackCosts cpu_costs{.small = run({neighbours(group, kWideReach), sizeof(double), 1, kRest}, 2)};
  FreezeWatch watch(group.node(), cpus.front());
  cpu_costs.bulk = run(bulk_to(neighbours(group, kReach)), 4);
  cpu_costs.bulk_freezes = group.gather(watch.stop(Time(0)));
  probe_fan_out(group, cpus, length * 4 / 10, cpu_costs);
  for (const uint32_t shift : {0, 1}) {
    std::ranges::copy_if(run(across(group, shift), 1), std::back_inserter(cpu_costs.paths),
                         [](const CpuCost& cpu_cost) { return cpu_cost.quick_round > 0; });
  }
  return cpu_costs;
}

}  // namespace lc::calibrate
