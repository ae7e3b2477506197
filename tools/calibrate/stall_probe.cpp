#include "calibrate/stall_probe.hpp"

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr uint32_t kReach = 16;
// A step sends twice this. One core would spend its quota on that.
constexpr uint64_t kVectorBytes = 4 * kMiB;
constexpr int kRoundsInABeat = 3;
constexpr int kTrialsInTheLength = 30;

// Collective.
Duration usual_round(ProbeGroup& group, std::span<const CpuCost> costs) {
  Samples rounds;
  for (const CpuCost& cost : costs) rounds.add(cost.median_round);
  const auto median = group.node() == 0 ? std::optional(rounds.median()) : std::nullopt;
  return Duration(static_cast<int64_t>(group.median(median)));
}

}  // namespace

StallRecord probe_stalls(ProbeGroup& group, std::span<const int> cpus, int cores, Duration length) {
  Traffic traffic{neighbours(group, kReach), ProbeGroup::kLoadBytes};
  const uint32_t targets = traffic.targets.size();
  traffic.frames = std::min(cores, 2) * kVectorBytes / traffic.frame_bytes / targets;
  const Duration trial =
      usual_round(group, run_traffic(group, cpus, traffic, length / kTrialsInTheLength));
  traffic.beat = kRoundsInABeat * trial;

  std::optional<Time> origin;
  std::vector<Delay> late;
  traffic.on_round = [&](Time start, std::span<const Time> receipts) {
    origin = origin.value_or(start);
    for (uint32_t index = 0; index < targets; ++index) {
      const Time due = start + trial;
      if (receipts[index] < due + trial) continue;
      late.push_back({1.0 * group.node(), 1.0 * traffic.targets[index],
                      1.0 * (due - *origin).count(), 1.0 * (receipts[index] - due).count()});
    }
  };
  FreezeWatch watch(group.node(), cpus.front());
  StallRecord record{.targets = targets,
                     .frames = traffic.frames,
                     .costs = run_traffic(group, cpus, traffic, length)};
  record.freezes = group.gather(watch.stop(origin.value()));
  record.late_receipts = group.gather(std::move(late));
  record.usual_round_ns = usual_round(group, record.costs).count();
  if (group.node() == 0) record.length_ns = record.costs.front().wall;
  return record;
}

}  // namespace lc::calibrate
