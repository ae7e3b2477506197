#include "calibrate/stack_fit.hpp"

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr double kBulkBytes = StackCosts::kBulkFrames * ProbeGroup::kLoadBytes;
constexpr double kPathBytes = StackCosts::kPathFrames * ProbeGroup::kLoadBytes;
constexpr double kSmallPackets = 2;
// A node that has lost this much of its time has used up its quota in most periods.
constexpr double kStolenFromTheThrottled = 0.05;
// Shorter ones come several times a second on a crowded host, and would hide the beat.
constexpr double kShortestQuotaFreezeNs = 3e6;
// So many freezes within this much of the same interval are no accident.
constexpr size_t kLeastBeats = 6;
constexpr double kBeatTolerance = 0.05;
// What is rarer than one turn in so many is left to the stalls.
constexpr int kLinkQuantiles = 25;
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

bool loses_time(const CpuCost& cost) { return cost.stolen >= kStolenFromTheThrottled * cost.wall; }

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

// The median over the nodes that lose much of their time, and do so at a steady beat.
std::optional<double> quota_period_ns(std::span<const CpuCost> bulk,
                                      std::span<const Delay> freezes) {
  Samples periods;
  for (NodeId node = 0; node < bulk.size(); ++node) {
    const std::optional<double> beat = beat_of(freezes, node);
    if (beat && loses_time(bulk[node])) periods.add(*beat);
  }
  return periods.size() > 0 ? std::optional(periods.median()) : std::nullopt;
}

// Whether many of the node's freezes end a period apart, whatever others come between.
bool is_throttled(std::span<const Delay> freezes, NodeId node, double period_ns) {
  std::vector<double> ends_ns;
  for (const Delay& freeze : freezes) {
    if (freeze.node == node) ends_ns.push_back(freeze.end_ns());
  }
  const auto recurs = [&](double end_ns) {
    const auto next = std::ranges::lower_bound(ends_ns, end_ns + (1 - kBeatTolerance) * period_ns);
    return next != ends_ns.end() && *next < end_ns + (1 + kBeatTolerance) * period_ns;
  };
  const size_t beats = std::ranges::count_if(ends_ns, recurs);
  return beats >= kLeastBeats && 2 * beats >= ends_ns.size();
}

// If a busy node freezes at a steady beat while a hypervisor takes its time, that beat is a quota's
// period. Whatever part of the quota its cores did not use, the hypervisor did. Of the other nodes
// we know only that their hypervisors do less, and they get the least that was seen. That work is
// taken for each exchange, as the node may have been faster or slower than its slowdown says.
void fit_quota(const StackCosts& cpu_costs, int cores, sim::StackFigures& stack) {
  std::vector<Delay> freezes = cpu_costs.bulk_freezes;
  std::erase_if(freezes,
                [](const Delay& freeze) { return freeze.length_ns < kShortestQuotaFreezeNs; });
  const std::optional<double> period_ns = quota_period_ns(cpu_costs.bulk, freezes);
  if (!period_ns) return;
  Samples known_ns;
  std::vector<std::optional<double>> hypervisor_ns(cpu_costs.bulk.size());
  for (NodeId node = 0; node < hypervisor_ns.size(); ++node) {
    const CpuCost& cost = cpu_costs.bulk[node];
    if (!loses_time(cost) || !is_throttled(freezes, node, *period_ns)) continue;
    const double unused = cores * cost.wall - cost.thread - cost.others;
    known_ns.add(hypervisor_ns[node].emplace(unused / exchanges(cost)));
  }
  if (known_ns.size() == 0) return;
  stack.quota_period = Duration(static_cast<int64_t>(*period_ns));
  const double usual_ns = std::max(1.0, median_of(cpu_costs.bulk, stack_time));
  for (NodeId node = 0; node < hypervisor_ns.size(); ++node) {
    const double share =
        hypervisor_ns[node].value_or(known_ns.quantile(0)) / (usual_ns * stack.slowdowns[node]);
    stack.hypervisor_shares.push_back(std::clamp(share, 0.0, kMostHypervisorShare));
  }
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

void fit_link(const StackCosts& cpu_costs, double round_trip_ns, StackFit& fit) {
  Samples byte_ns;
  for (const double turn_ns : cpu_costs.fan_out_ns)
    byte_ns.add(1 / rate_of(cpu_costs.fan_out_bytes, turn_ns, round_trip_ns).bytes_per_ns);
  fit.link = {1 / byte_ns.median()};
  for (int index = 0; index < kLinkQuantiles; ++index) {
    const double slowdown = byte_ns.quantile((index + 0.5) / kLinkQuantiles) / byte_ns.median();
    fit.link_slowdowns.push_back(std::clamp(slowdown, 1 / kMostSlowdown, kMostSlowdown));
  }
}

}  // namespace

StackFit fit_stack(const StackCosts& cpu_costs, const StallRecord& steps, int cores,
                   double round_trip_ns) {
  StackFit fit;
  fit_link(cpu_costs, round_trip_ns, fit);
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
