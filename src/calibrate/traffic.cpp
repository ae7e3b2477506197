#include "calibrate/traffic.hpp"

#include "base/clock.hpp"
#include "calibrate/core_usage.hpp"
#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

Duration run_round(Party& party, const Traffic& traffic) {
  const Time start = monotonic_now();
  for (const NodeId target : traffic.targets) {
    for (uint32_t left = traffic.frames; left > 0; --left) {
      party.send_load(target, traffic.frame_bytes, left == 1);
    }
  }
  for (const NodeId target : traffic.targets) party.await(target, Party::Kind::kPong);
  return monotonic_now() - start;
}

double median_gap(std::span<const Time> times) {
  Samples gaps;
  for (size_t index = 1; index < times.size(); ++index) gaps.add(times[index] - times[index - 1]);
  return gaps.size() >= 3 ? gaps.median() : 0;
}

}  // namespace

std::vector<Toll> run_traffic(Party& party, std::span<const int> cpus, const Traffic& traffic,
                              Duration length) {
  run_round(party, traffic);  // Connects, and lets windows and buffers grow.
  party.barrier();
  party.take_intake();
  const Time start = monotonic_now();
  const CoreUsage before = CoreUsage::of(cpus);
  Samples rounds;
  while (!traffic.targets.empty() && (rounds.size() == 0 || monotonic_now() < start + length)) {
    rounds.add(run_round(party, traffic));
  }
  party.barrier();
  const CoreUsage used = CoreUsage::of(cpus) - before;
  const Party::Intake intake = party.take_intake();
  return party.gather(
      Toll{.exchanges =
               1.0 * rounds.size() * traffic.targets.size() + 1.0 * intake.frames / traffic.frames,
           .wall = 1.0 * (monotonic_now() - start).count(),
           .thread = 1.0 * used.thread.count(),
           .others = std::max(0.0, 1.0 * (used.busy - used.stolen - used.thread).count()),
           .stolen = 1.0 * used.stolen.count(),
           .quick_round = rounds.size() > 0 ? rounds.quantile(0.1) : 0,
           .slowest_round = rounds.size() > 0 ? rounds.largest() : 0,
           .stall_gap = median_gap(intake.stall_ends)});
}

}  // namespace lc::calibrate
