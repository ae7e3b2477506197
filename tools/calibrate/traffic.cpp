#include "calibrate/traffic.hpp"

#include "base/clock.hpp"
#include "calibrate/core_usage.hpp"
#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

// Returns when each target's receipt came.
std::vector<Time> run_round(ProbeGroup& group, const Traffic& traffic) {
  for (const NodeId target : traffic.targets) {
    for (uint32_t left = traffic.frames; left > 0; --left) {
      group.send_load(target, traffic.frame_bytes, left == 1);
    }
  }
  std::vector<Time> receipts;
  receipts.reserve(traffic.targets.size());
  for (const NodeId target : traffic.targets)
    receipts.emplace_back(group.await(target, ProbeGroup::Kind::kPong));
  return receipts;
}

void serve_until(ProbeGroup& group, Time end) {
  for (Time now = monotonic_now(); now < end; now = monotonic_now()) group.poll(end - now);
}

Samples run_rounds(ProbeGroup& group, const Traffic& traffic, Time first, Time end) {
  Samples rounds;
  for (Time next = first; !traffic.targets.empty() && (rounds.size() == 0 || next < end);) {
    serve_until(group, next);
    const Time start = monotonic_now();
    const std::vector<Time> receipts = run_round(group, traffic);
    next = monotonic_now();
    rounds.add(next - start);
    if (traffic.on_round) traffic.on_round(start, receipts);
    if (traffic.beat > Duration::zero()) next += traffic.beat - (next - first) % traffic.beat;
  }
  serve_until(group, end);
  return rounds;
}

}  // namespace

// The next node comes first, so that not all start with the same one.
std::vector<NodeId> neighbours(const ProbeGroup& group, uint32_t reach) {
  const uint32_t nodes = group.nodes();
  std::vector<NodeId> peers;
  for (uint32_t distance = 1; distance < nodes; ++distance) {
    if (std::min(distance, nodes - distance) <= reach)
      peers.push_back((group.node() + distance) % nodes);
  }
  return peers;
}

std::vector<CpuCost> run_traffic(ProbeGroup& group, std::span<const int> cpus,
                                 const Traffic& traffic, Duration length) {
  // Connects, and lets windows and buffers grow. An unused path may take seconds to open.
  run_round(group, traffic);
  group.barrier();
  group.take_intake();
  const Time start = monotonic_now();
  const CoreUsage before = CoreUsage::of(cpus);
  const Samples rounds = run_rounds(group, traffic, start + traffic.offset, start + length);
  // Not after the barrier, whose length grows with the nodes and would pass for a hypervisor's
  // work.
  const CoreUsage used = CoreUsage::of(cpus) - before;
  const Duration wall = monotonic_now() - start;
  const ProbeGroup::Intake intake = group.take_intake();
  group.barrier();
  return group.gather<CpuCost>(
      {{.exchanges =
            1.0 * rounds.size() * traffic.targets.size() + 1.0 * intake.frames / traffic.frames,
        .wall = 1.0 * wall.count(),
        .thread = 1.0 * used.thread.count(),
        .others = std::max(0.0, 1.0 * (used.busy - used.stolen - used.thread).count()),
        .stolen = 1.0 * used.stolen.count(),
        .quick_round = rounds.size() > 0 ? rounds.quantile(0.1) : 0,
        .median_round = rounds.size() > 0 ? rounds.median() : 0}});
}

}  // namespace lc::calibrate
