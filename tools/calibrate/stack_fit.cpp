#include "calibrate/stack_fit.hpp"

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr double kBulkBytes = StackCosts::kBulkFrames * ProbeGroup::kLoadBytes;
constexpr double kPathBytes = StackCosts::kPathFrames * ProbeGroup::kLoadBytes;
// The heads spill into one more packet, and the receipt is another.
constexpr double kBulkPackets = kBulkBytes / kStackPacketBytes + 2;
constexpr double kSmallPackets = 2;
// A node that has lost this much of its time has used up its quota in most periods.
constexpr double kStolenFromTheThrottled = 0.1;
// More than these is a probe that other programs disturbed.
constexpr double kMostHypervisorShare = 10;
constexpr double kMostByteCpuNs = 100;
constexpr double kMostSlowdown = 50;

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

// The first of a group is as busy as it can be. If it stalls at a steady beat while a hypervisor
// takes its time, that beat is a quota's period. Whatever part of the quota the cores of a
// throttled node did not use, the hypervisor did.
void fit_quota(const StackCosts& cpu_costs, int cores, sim::StackFigures& stack) {
  const auto is_throttled = [](const CpuCost& cpu_cost) {
    return cpu_cost.stolen > kStolenFromTheThrottled * cpu_cost.wall && cpu_cost.others > 0;
  };
  Samples periods;
  Samples shares;
  for (size_t node = 0; node < cpu_costs.bulk.size(); ++node) {
    const CpuCost& sink = cpu_costs.fan_in[node];
    if (is_throttled(sink) && sink.stall_gap > 0) periods.add(sink.stall_gap);
    for (const CpuCost& cpu_cost : {sink, cpu_costs.bulk[node]}) {
      const double unused = cores * cpu_cost.wall - cpu_cost.thread - cpu_cost.others;
      if (is_throttled(cpu_cost)) shares.add(unused / cpu_cost.others * stack.slowdowns[node]);
    }
  }
  if (periods.size() == 0) return;
  stack.quota_period = Duration(static_cast<int64_t>(periods.median()));
  stack.hypervisor_share = std::clamp(shares.median(), 0.0, kMostHypervisorShare);
}

sim::Rate best_intake(std::span<const CpuCost> fan_in) {
  double best = 0;
  for (size_t sink = 0; sink < fan_in.size(); sink += StackCosts::kGroupNodes) {
    const CpuCost& cpu_cost = fan_in[sink];
    // Stolen time is summed over the cores, so it can exceed the probe's length.
    const double running = std::max({1.0, cpu_cost.wall - cpu_cost.stolen, cpu_cost.wall / 4});
    best = std::max(best, cpu_cost.exchanges * kBulkBytes / running);
  }
  return {best};
}

}  // namespace

StackFit fit_stack(const StackCosts& cpu_costs, int cores, double round_trip_ns) {
  StackFit fit{.link = best_intake(cpu_costs.fan_in)};
  const double bulk_ns = median_of(cpu_costs.bulk, stack_time);
  const double packet_ns =
      std::min(median_of(cpu_costs.small, stack_time) / kSmallPackets, bulk_ns / kBulkPackets);
  fit.stack.packet_cpu = Duration(static_cast<int64_t>(packet_ns));
  fit.stack.byte_cpu_ns = std::clamp(
      (bulk_ns - kBulkPackets * fit.stack.packet_cpu.count()) / kBulkBytes, 0.0, kMostByteCpuNs);
  const double typical_ns = std::max(1.0, median_of(cpu_costs.bulk, core_time));
  for (const CpuCost& cpu_cost : cpu_costs.bulk) {
    fit.stack.slowdowns.push_back(
        std::clamp(core_time(cpu_cost) / typical_ns, 1 / kMostSlowdown, kMostSlowdown));
  }
  fit_quota(cpu_costs, cores, fit.stack);
  for (const CpuCost& cpu_cost : cpu_costs.paths) {
    const double rate =
        kPathBytes / std::max(cpu_cost.quick_round - round_trip_ns, cpu_cost.quick_round / 2);
    fit.paths.push_back({rate});
    fit.stalled_paths +=
        cpu_cost.slowest_round - cpu_cost.quick_round > Duration(kLongStall).count();
    fit.link.bytes_per_ns = std::max(fit.link.bytes_per_ns, rate);
  }
  return fit;
}

}  // namespace lc::calibrate
