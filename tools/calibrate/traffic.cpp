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

void serve_until(Party& party, Time end) {
  for (Time now = monotonic_now(); now < end; now = monotonic_now()) party.poll(end - now);
}

Samples run_rounds(Party& party, const Traffic& traffic, Time end) {
  Samples rounds;
  for (Time next = monotonic_now(); !traffic.targets.empty() && (rounds.size() == 0 || next < end);
       next = std::max(next + traffic.beat, monotonic_now())) {
    serve_until(party, next);
    rounds.add(run_round(party, traffic));
  }
  serve_until(party, end);
  return rounds;
}

double median_gap(std::span<const Time> times) {
  Samples gaps;
  for (size_t index = 1; index < times.size(); ++index) gaps.add(times[index] - times[index - 1]);
  return gaps.size() >= 3 ? gaps.median() : 0;
}

}  // namespace

std::vector<Toll> run_traffic(Party& party, std::span<const int> cpus, const Traffic& traffic,
                              Duration length) {
  // Connects, and lets windows and buffers grow. An unused path may take seconds to open.
  run_round(party, traffic);
  party.barrier();
  party.take_intake();
  const Time start = monotonic_now();
  const CoreUsage before = CoreUsage::of(cpus);
  const Samples rounds = run_rounds(party, traffic, start + length);
  // Not after the barrier, whose length grows with the nodes and would pass for a hypervisor's
  // work.
  const CoreUsage used = CoreUsage::of(cpus) - before;
  const Duration wall = monotonic_now() - start;
  const Party::Intake intake = party.take_intake();
  party.barrier();
  return party.gather(
      Toll{.exchanges =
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
