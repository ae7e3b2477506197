// When a node's ranks are away from the library, at their own work.

#include "base/hash.hpp"
#include "protocol/recovery/membership.hpp"
#include "sim/node/node.hpp"

namespace lc::sim {

namespace {

// What a rank's watchdog takes of its computing from `start` for `time`. All nodes' rounds come
// together, as far as their clocks agree. A rank that has partners also wakes for two heartbeats.
Duration watchdog_time(NodeId node, uint32_t local_index, Time start, Duration time) {
  constexpr Duration kRound = std::chrono::milliseconds(100);
  constexpr Duration kWakeUp = std::chrono::microseconds(77);    // Measured, on a virtual Xeon.
  constexpr Duration kClockSkew = std::chrono::milliseconds(2);  // Assumed, for NTP.
  start += Duration(mix(node) % kClockSkew.count());
  const int wake_ups = local_index < protocol::recovery::kHeartbeatRings ? 3 : 1;
  return ((start + time) / kRound - start / kRound) * wake_ups * kWakeUp;
}

}  // namespace

void SimRanks::start_compute(Member& member) {
  const uint32_t step = world_.program.step_of(member.delivered + 1);
  if (step == world_.scenario.turns()) {
    if (member.finished == member.delivered) stop(member);
    return;
  }
  member.used = member.delivered;
  compute_for(member, world_.compute_time(step, member.rank));
  if (member.may_drive && (completes_locally() || engine::sends_after_commit(node_.ledger)))
    engine_of(member)->hand_back();
}

// The next whose result the rank has and must work on, or zero. It first starts all its calls.
Seq SimRanks::part_to_use(const Member& member) const {
  if (!world_.program.starts_step(member.posted + 1)) return 0;
  for (Seq seq = member.used + 1; seq <= member.delivered; ++seq) {
    if (world_.program[seq].precedes_work) return seq;
  }
  return 0;
}

bool SimRanks::has_part_work(const Member& member) const {
  if (world_.scenario.play.parts == 1) return false;
  const Seq next = member.posted + 1;
  return (world_.program[next].follows_work && member.prepared < next) || part_to_use(member) > 0;
}

void SimRanks::start_part_work(Member& member) {
  const Seq usable = part_to_use(member);
  usable > 0 ? member.used = usable : member.prepared = member.posted + 1;
  compute_for(member, world_.scenario.play.part_work(world_.scenario.workload));
  if (usable > 0 && member.may_drive && engine::hands_back_to_return(bytes_in_flight(member)))
    engine_of(member)->hand_back();
}

void SimRanks::compute_for(Member& member, Duration time) {
  --idle_;
  set_waiting(member, false);
  member.activity = Activity::kCompute;
  member.since = world_.now();
  member.holds_core = !node_.cores.shared();
  if (member.holds_core) node_.cores.take();
  const uint32_t index = &member - members_.data();
  world_.note_activity(world_.now() + time);
  if (node_.cores.time_shared())
    return node_.cores.run_compute(time, [this, index] { on_done(index); });
  if (world_.engine_costs.ranks.call > Duration::zero())
    time += watchdog_time(node_.id, index, world_.now(), time);
  member.until = node_.cores.spend_on_compute(time);
  world_.events.schedule<&SimRanks::on_done>(node_.id, this, index,
                                             Leg{member.until, Stage::kCompute, node_.id});
}

}  // namespace lc::sim
