#include "calibrate/traffic.hpp"

#include "base/clock.hpp"
#include "calibrate/core_usage.hpp"
#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

Duration run_round(ProbeGroup& group, const Traffic& traffic) {
  const Time start = monotonic_now();
  for (const NodeId target : traffic.targets) {
    for (uint32_t left = traffic.frames; left > 0; --left) {
      group.send_load(target, traffic.frame_bytes, left == 1);
    }
  }
  for (const NodeId target : traffic.targets) group.await(target, ProbeGroup::Kind::kPong);
  return monotonic_now() - start;
}

void serve_until(ProbeGroup& group, Time end) {
  for (Time now = monotonic_now(); now < end; now = monotonic_now()) group.poll(end - now);
}

Samples run_rounds(ProbeGroup& group, const Traffic& traffic, Time end) {
  Samples rounds;
  for (Time next = monotonic_now(); !traffic.targets.empty() && (rounds.size() == 0 || next < end);
       next = std::max(next + traffic.beat, monotonic_now())) {
    serve_until(group, next);
    rounds.add(run_round(group, traffic));
  }
  serve_until(group, end);
  return rounds;
}

double median_gap(std::span<const Time> times) {
  Samples gaps;
  for (size_t index = 1; index < times.size(); ++index) gaps.add(times[index] - times[index - 1]);
  return gaps.size() >= 3 ? gaps.median() : 0;
}

}  // namespace

std::vector<CpuCost> run_traffic(ProbeGroup& group, std::span<const int> cpus,
                                 const Traffic& traffic, Duration length) {
  // Connects, and lets windows and buffers grow. An unused path may take seconds to open.
  run_round(group, traffic);
  group.barrier();
  group.take_intake();
  const Time start = monotonic_now();
  const CoreUsage before = CoreUsage::of(cpus);
  const Samples rounds = run_rounds(group, traffic, start + length);
  // Not after the barrier, whose length grows with the nodes and would pass for a hypervisor's
  // work.
  const CoreUsage used = CoreUsage::of(cpus) - before;
  const Duration wall = monotonic_now() - start;
  const ProbeGroup::Intake intake = group.take_intake();
  group.barrier();
  return group.gather(CpuCost{
      .exchanges =
          1.0 * rounds.size() * traffic.targets.size() + 1.0 * intake.frames / traffic.frames,
      .wall = 1.0 * wall.count(),
      .thread = 1.0 * used.thread.count(),
      .others = std::max(0.0, 1.0 * (used.busy - used.stolen - used.thread).count()),
      .stolen = 1.0 * used.stolen.count(),
      .quick_round = rounds.size() > 0 ? rounds.quantile(0.1) : 0,
      .median_round = rounds.size() > 0 ? rounds.median() : 0,
      .slowest_round = rounds.size() > 0 ? rounds.largest() : 0,
      .stall_gap = median_gap(intake.stall_ends)});
}

}  // namespace lc::calibrate
