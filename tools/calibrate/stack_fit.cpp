#include "calibrate/stack_fit.hpp"

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr double kBulkBytes = StackCosts::kBulkFrames * ProbeGroup::kLoadBytes;
constexpr double kPathBytes = StackCosts::kPathFrames * ProbeGroup::kLoadBytes;
constexpr double kSmallPackets = 2;
// A node that has lost this much of its time has used up its quota in most periods.
constexpr double kStolenFromTheThrottled = 0.05;
// So many freezes within this much of the same interval are no accident.
constexpr size_t kLeastBeats = 6;
constexpr double kBeatTolerance = 0.05;
// More than these is a probe that other programs disturbed.
constexpr double kMostHypervisorShare = 10;
constexpr double kMostByteCpuNs = 100;
constexpr double kMostSlowdown = 50;

// Of an exchange. The heads spill into one more packet, and the receipt is another.
constexpr double packets_in(double bytes) { return bytes / kStackPacketBytes + 2; }
constexpr double kBulkPackets = packets_in(kBulkBytes);

template <typename Figure>
double median_of(std::span<const CpuCost> cpu_costs, Figure figure) {
  Samples samples;
  for (const CpuCost& cpu_cost : cpu_costs) samples.add(figure(cpu_cost));
  return samples.median();
}

// On a busy machine a short probe may finish no exchange at all.
double exchanges(const CpuCost& cpu_cost) { return std::max<double>(1, cpu_cost.exchanges); }
double stack_time(const CpuCost& cpu_cost) { return cpu_cost.others / exchanges(cpu_cost); }
double core_time(const CpuCost& cpu_cost) {
  return (cpu_cost.thread + cpu_cost.others) / exchanges(cpu_cost);
}

// The interval at which most of the node's freezes end, if there is one.
std::optional<double> beat_of(std::span<const Delay> freezes, NodeId node) {
  Samples gaps;
  for (size_t index = 1; index < freezes.size(); ++index) {
    if (freezes[index - 1].node == node && freezes[index].node == node)
      gaps.add(freezes[index].end_ns() - freezes[index - 1].end_ns());
  }
  if (gaps.size() < kLeastBeats) return std::nullopt;
  const bool steady = gaps.quantile(0.7) - gaps.quantile(0.3) < kBeatTolerance * gaps.median();
  return steady ? std::optional(gaps.median()) : std::nullopt;
}

// If busy nodes freeze at a steady beat while a hypervisor takes their time, that beat is a quota's
// period. Whatever part of the quota the cores of a throttled node did not use, the hypervisor did.
// Of the other nodes we know only that their hypervisors do less, and they get the least share
// seen.
void fit_quota(const StackCosts& cpu_costs, int cores, sim::StackFigures& stack) {
  Samples periods;
  Samples known_shares;
  std::vector<std::optional<double>> shares(cpu_costs.bulk.size());
  for (NodeId node = 0; node < shares.size(); ++node) {
    const CpuCost& cost = cpu_costs.bulk[node];
    if (cost.stolen < kStolenFromTheThrottled * cost.wall || cost.others <= 0) continue;
    if (const auto beat = beat_of(cpu_costs.bulk_freezes, node)) periods.add(*beat);
    const double unused = cores * cost.wall - cost.thread - cost.others;
    known_shares.add(
        shares[node].emplace(std::clamp(unused / cost.others, 0.0, kMostHypervisorShare)));
  }
  if (periods.size() == 0) return;
  stack.quota_period = Duration(static_cast<int64_t>(periods.median()));
  for (const auto& share : shares)
    stack.hypervisor_shares.push_back(share.value_or(known_shares.quantile(0)));
}

// A round lasts as long as the stacks of the slower nodes need for it. If that is less than their
// core time, a stack runs on more than one core.
double fit_stack_cores(const StallRecord& steps, const sim::StackFigures& stack,
                       double round_trip_ns) {
  const double bytes = 1.0 * steps.frames * ProbeGroup::kLoadBytes;
  const double exchange_ns =
      packets_in(bytes) * stack.packet_cpu.count() + bytes * stack.byte_cpu_ns;
  Samples slowdowns;
  for (const double slowdown : stack.slowdowns) slowdowns.add(slowdown);
  const double core_ns = 2 * steps.targets * exchange_ns * slowdowns.quantile(0.9);
  return core_ns / std::max({1.0, steps.usual_round_ns - round_trip_ns, steps.usual_round_ns / 2});
}

sim::Rate rate_of(double bytes, double round_ns, double round_trip_ns) {
  return {bytes / std::max({1.0, round_ns - round_trip_ns, round_ns / 2})};
}

// Of the whole groups, unless there is none.
sim::Rate usual_link(std::span<const CpuCost> fan_out, double round_trip_ns) {
  const size_t group_nodes = std::min<size_t>(StackCosts::kGroupNodes, fan_out.size());
  Samples rounds;
  for (size_t first = 0; first + group_nodes <= fan_out.size(); first += group_nodes)
    rounds.add(fan_out[first].median_round);
  return rate_of((group_nodes - 1) * kBulkBytes, rounds.median(), round_trip_ns);
}

}  // namespace

StackFit fit_stack(const StackCosts& cpu_costs, const StallRecord& steps, int cores,
                   double round_trip_ns) {
  StackFit fit{.link = usual_link(cpu_costs.fan_out, round_trip_ns)};
  const double bulk_ns = median_of(cpu_costs.bulk, stack_time);
  const double packet_ns =
      std::min(median_of(cpu_costs.small, stack_time) / kSmallPackets, bulk_ns / kBulkPackets);
  fit.stack.packet_cpu = Duration(static_cast<int64_t>(packet_ns));
  fit.stack.byte_cpu_ns = std::clamp(
      (bulk_ns - kBulkPackets * fit.stack.packet_cpu.count()) / kBulkBytes, 0.0, kMostByteCpuNs);
  const double typical_ns = std::max(1.0, median_of(steps.costs, core_time));
  for (const CpuCost& cpu_cost : steps.costs) {
    fit.stack.slowdowns.push_back(
        std::clamp(core_time(cpu_cost) / typical_ns, 1 / kMostSlowdown, kMostSlowdown));
  }
  fit.stack.cores = std::clamp<double>(fit_stack_cores(steps, fit.stack, round_trip_ns), 1, cores);
  fit_quota(cpu_costs, cores, fit.stack);
  for (const CpuCost& cpu_cost : cpu_costs.paths) {
    fit.paths.push_back(rate_of(kPathBytes, cpu_cost.quick_round, round_trip_ns));
  }
  return fit;
}

}  // namespace lc::calibrate
