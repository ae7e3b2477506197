#include "calibrate/stack_fit.hpp"

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr double kBulkBytes = StackTolls::kBulkFrames * Party::kLoadBytes;
constexpr double kPathBytes = StackTolls::kPathFrames * Party::kLoadBytes;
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
double median_of(std::span<const Toll> tolls, Figure figure) {
  Samples samples;
  for (const Toll& toll : tolls) samples.add(figure(toll));
  return samples.median();
}

// On a busy machine a short probe may finish no exchange at all.
double exchanges(const Toll& toll) { return std::max<double>(1, toll.exchanges); }
double stack_time(const Toll& toll) { return toll.others / exchanges(toll); }
double core_time(const Toll& toll) { return (toll.thread + toll.others) / exchanges(toll); }

// The first of a group is as busy as it can be. If it stalls at a steady beat while a hypervisor
// takes its time, that beat is a quota's period. Whatever part of the quota the cores of a
// throttled node did not use, the hypervisor did.
void fit_quota(const StackTolls& tolls, int cores, sim::StackFigures& stack) {
  const auto is_throttled = [](const Toll& toll) {
    return toll.stolen > kStolenFromTheThrottled * toll.wall && toll.others > 0;
  };
  Samples periods;
  Samples shares;
  for (size_t node = 0; node < tolls.bulk.size(); ++node) {
    const Toll& sink = tolls.fan_in[node];
    if (is_throttled(sink) && sink.stall_gap > 0) periods.add(sink.stall_gap);
    for (const Toll& toll : {sink, tolls.bulk[node]}) {
      const double unused = cores * toll.wall - toll.thread - toll.others;
      if (is_throttled(toll)) shares.add(unused / toll.others * stack.slowdowns[node]);
    }
  }
  if (periods.size() == 0) return;
  stack.quota_period = Duration(static_cast<int64_t>(periods.median()));
  stack.hypervisor_share = std::clamp(shares.median(), 0.0, kMostHypervisorShare);
}

sim::Rate best_intake(std::span<const Toll> fan_in) {
  double best = 0;
  for (size_t sink = 0; sink < fan_in.size(); sink += StackTolls::kGroupNodes) {
    const Toll& toll = fan_in[sink];
    // Stolen time is summed over the cores, so it can exceed the probe's length.
    const double running = std::max({1.0, toll.wall - toll.stolen, toll.wall / 4});
    best = std::max(best, toll.exchanges * kBulkBytes / running);
  }
  return {best};
}

}  // namespace

StackFit fit_stack(const StackTolls& tolls, int cores, double round_trip_ns) {
  StackFit fit{.link = best_intake(tolls.fan_in)};
  const double bulk_ns = median_of(tolls.bulk, stack_time);
  const double packet_ns =
      std::min(median_of(tolls.small, stack_time) / kSmallPackets, bulk_ns / kBulkPackets);
  fit.stack.packet_cpu = Duration(static_cast<int64_t>(packet_ns));
  fit.stack.byte_cpu_ns = std::clamp(
      (bulk_ns - kBulkPackets * fit.stack.packet_cpu.count()) / kBulkBytes, 0.0, kMostByteCpuNs);
  const double typical_ns = std::max(1.0, median_of(tolls.bulk, core_time));
  for (const Toll& toll : tolls.bulk) {
    fit.stack.slowdowns.push_back(
        std::clamp(core_time(toll) / typical_ns, 1 / kMostSlowdown, kMostSlowdown));
  }
  fit_quota(tolls, cores, fit.stack);
  for (const Toll& toll : tolls.paths) {
    const double rate =
        kPathBytes / std::max(toll.quick_round - round_trip_ns, toll.quick_round / 2);
    fit.paths.push_back({rate});
    fit.stalled_paths += toll.slowest_round - toll.quick_round > Duration(kLongStall).count();
    fit.link.bytes_per_ns = std::max(fit.link.bytes_per_ns, rate);
  }
  return fit;
}

}  // namespace lc::calibrate
