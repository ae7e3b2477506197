#include "sim/node/sim_ranks.hpp"

#include <ranges>

#include "base/check.hpp"
#include "sim/node/node.hpp"

namespace lc::sim {

SimRanks::SimRanks(World& world, Node& node)
    : world_(world), node_(node), contention_(world.host, world.layout.ranks_on(node.id).size()) {
  members_.reserve(world.layout.ranks_on(node.id).size());
  for (const Rank rank : world.layout.ranks_on(node.id)) members_.push_back({rank});
  idle_ = members_.size();
}

void SimRanks::start() {
  for (Member& member : members_) start_compute(member);
}

std::vector<Rank> SimRanks::absent_from(Seq seq) const {
  std::vector<Rank> absent;
  for (const Member& member : members_) {
    if (member.posted < seq) absent.push_back(member.rank);
  }
  return absent;
}

// ---- Finding something to do ----

void SimRanks::dispatch() {
  if (idle_ == asleep_) return set_alarm();
  if (node_.memory.take_news()) own_due_ = copies_due_ = true;
  const auto is_only_driving = [&](const Member& member) {
    return member.activity == Activity::kNone && is_held(member);
  };
  if (idle_ == asleep_ + std::ranges::count_if(hosts(), is_only_driving)) return;
  if (node_.players) offer_writes();
  if (own_due_) own_due_ = !offer(&SimRanks::start_own);
  for (const engine::WorkKind work_kind : engine::kWorkOrder) {
    if (node_.players && work_kind == engine::WorkKind::kCopyResult) offer_rows();
    offer(work_kind);
  }
  looked_ = node_.cores.any_free();
  set_alarm();
}

// Returns whether every idle rank could be asked.
bool SimRanks::offer(void (SimRanks::*starter)(Member&)) {
  for (Member& member : members_) {
    if (member.activity != Activity::kNone || member.asleep || is_held(member)) continue;
    if (!node_.cores.any_free()) return false;
    (this->*starter)(member);
  }
  return std::ranges::none_of(hosts(), [&](const Member& member) { return is_held(member); });
}

void SimRanks::set_alarm() {
  if (idle_ == 0) return;
  Time due = node_.memory.early_due();
  if (node_.players && (due <= world_.now() || node_.players->next_due() < due))
    due = node_.players->next_due();
  if (due <= world_.now() || due >= alarm_) return;
  alarm_ = due;
  world_.events.schedule<&SimRanks::on_alarm>(node_.id, this, 0, Leg{due, Stage::kTimer, node_.id});
}

void SimRanks::on_alarm(uint32_t /*unused*/) {
  if (alarm_ != world_.now()) return;
  alarm_ = kNever;
  wake(node_.players ? kAll : 1);
  node_.settle();
}

bool SimRanks::completes_locally() const {
  return world_.scenario.play.completion == workload::Completion::kLocal;
}

// Of its next operation, ahead of the commit.
bool SimRanks::has_output(const Member& member) const {
  if (!completes_locally() || !is_agreed(world_.algorithm)) return false;
  if (member.delivered == member.posted || node_.ledger.frozen()) return false;
  const Seq seq = member.delivered + 1;
  return node_.memory.op_state(seq).has_output(member.rank) || node_.ledger.early_result(seq);
}

void SimRanks::start_delivery(Member& member, Activity activity) {
  const SimOp& op_state = node_.memory.op_state(member.delivered + 1);
  const uint32_t pieces = op_state.copies_out ? op_state.piece_count() - member.copied_out : 0;
  start(member, activity, Stage::kCopy,
        op_state.role == Role::kHalo ? halo_copy() : copy_of(op_state, pieces), 1);
  const uint64_t bytes = op_state.operation().bytes() * pieces / op_state.piece_count();
  if (member.may_drive && engine::hands_back_to_copy(bytes, node_.ledger, op_state.seq()))
    engine_of(member)->hand_back();
}

bool SimRanks::may_post(const Member& member) const {
  if (member.posted == node_.memory.completed() + protocol::kWindow) return false;
  if (member.posted == member.finished) return true;
  const Program& program = world_.program;
  const Seq next = member.posted + 1;
  const bool blocks = world_.scenario.play.order == workload::Order::kBlocking &&
                      member.delivered < member.posted &&
                      program[next].role != program[member.posted].role;
  return !program.starts_step(next) && !blocks && program.has_room(member.finished, next);
}

void SimRanks::start_own(Member& member) {
  if (stages_for_script(member) && start_script_staging(member)) return;
  if (!member.staging.done()) {
    start_staging(member);
  } else if (has_part_work(member)) {
    start_part_work(member);
  } else if (member.finished < std::min(member.posted, node_.memory.committed())) {
    queue_to_return(member);
    if (member.finished == member.delivered) return start_delivery(member, Activity::kReturn);
    start(member, Activity::kReturn, Stage::kCopy, {}, 1);
  } else if (may_post(member)) {
    const bool halo = world_.program[member.posted + 1].role == Role::kHalo;
    queue_to_post(member, halo);
    // Claiming room in a bundle may move a cache line for each block.
    start(member, Activity::kPost, Stage::kCopy, halo ? halo_copy() + halo_sealing() : Effort{},
          halo ? 1 + workload::NeighbourGrid::kDirections : 1);
  } else if (has_output(member)) {
    start_delivery(member, Activity::kDeliver);
  }
}

void SimRanks::start_copy_out(Member& member) {
  if (member.delivered == member.posted) return;
  const SimOp& op_state = node_.memory.op_state(member.delivered + 1);
  if (op_state.copies_out && member.copied_out < op_state.pieces_stored()) {
    start(member, Activity::kCopyOut, Stage::kCopy, copy_of(op_state, 1), 0);
  }
}

Effort SimRanks::copy_of(const SimOp& op_state, uint32_t pieces) const {
  return world_.costs.copy(op_state.operation().bytes() * pieces / op_state.piece_count());
}

Effort SimRanks::halo_copy() const {
  return world_.costs.copy(
      workload::NeighbourGrid::kDirections * world_.scenario.workload.halo_bytes,
      world_.engine_costs.ranks.halo_copies);
}

Effort SimRanks::halo_sealing() const {
  if (world_.tuning.scripted.halos ||
      !world_.engine_costs.leaves_to_ranks(engine::Event::kSendHalo))
    return {};
  return node_.memory.sealing(workload::NeighbourGrid::kDirections *
                              world_.scenario.workload.halo_bytes);
}

// As measured, so with the handoffs.
Duration SimRanks::bookkeeping(Activity activity) const {
  if (activity == Activity::kCopyIn || activity == Activity::kCopyOut ||
      activity == Activity::kPlay)
    return Duration::zero();
  const RankCosts& measured = world_.engine_costs.ranks;
  return activity == Activity::kWork ? measured.help : measured.call;
}

// One handoff to learn of the work, and one for others to learn that it is done.
void SimRanks::start_work(Member& member, Work work) {
  member.work = std::move(work);
  start(member, Activity::kWork, member.work->stage(), member.work->effort, 2);
}

void SimRanks::start(Member& member, Activity activity, Stage stage, Effort effort, int handoffs) {
  const Duration handing_off = handoffs * world_.host.shared_memory_latency;
  const Time begin = std::max(world_.now(), member.until) +
                     std::max(handing_off, bookkeeping(activity)) + std::exchange(member.delay, {});
  if (member.may_drive) set_driving(member, false);
  --idle_;
  node_.cores.take();
  member.holds_core = true;
  member.activity = activity;
  member.since = world_.now();
  const uint32_t index = &member - members_.data();
  if (node_.cores.time_shared()) {
    return node_.cores.run(begin, Cores::Thread::kOrdinary, stage, effort,
                           [this, index] { on_done(index); });
  }
  member.until = node_.cores.spend(begin, stage, effort);
  world_.events.schedule<&SimRanks::on_done>(node_.id, this, index,
                                             Leg{begin, Stage::kHandoff, node_.id},
                                             Leg{member.until, stage, node_.id});
}

// The engine stays where it last ran, and that is a waiting rank's core if there has been one.
void SimRanks::interrupt(Duration time) {
  const auto appeal = [](const Member& member) {
    return !member.holds_core                      ? 0
           : member.activity == Activity::kCompute ? 1
           : member.activity == Activity::kWork    ? 3
                                                   : 2;
  };
  std::ranges::max_element(members_, {}, appeal)->until += time;
}

// ---- The end of an activity ----

void SimRanks::leave_core(Member& member) {
  if (std::exchange(member.holds_core, false)) node_.cores.release();
}

void SimRanks::stop(Member& member) {
  if (member.activity == Activity::kGone) return;
  if (member.activity == Activity::kNone) --idle_;
  stop_waiting(member);
  // A program that has run its last step goes on to some other call.
  if (member.may_drive) engine_of(member)->hand_back();
  member.activity = Activity::kGone;
  leave_core(member);
  ++world_.ranks_stopped;
}

void SimRanks::record(const Member& member) {
  const auto note = [&](Seq seq, std::string_view what, uint32_t piece) {
    world_.recorder->note_work(seq, what, node_.id, member.rank, piece, member.since, world_.now());
  };
  if (member.activity == Activity::kWork) node_.memory.record(*member.work, member.rank);
  if (member.activity == Activity::kPost) note(member.posted + 1, "post", 0);
  if (member.activity == Activity::kCopyIn) note(member.posted, "copy_in", member.copying_in);
  if (member.activity == Activity::kCopyOut)
    note(member.delivered + 1, "copy_out", member.copied_out);
  if (member.activity == Activity::kDeliver) note(member.delivered + 1, "ready", 0);
  if (member.activity == Activity::kReturn) note(member.finished + 1, "return", 0);
}

void SimRanks::start_staging(Member& member) {
  SimOp& op_state = node_.memory.op_state(member.posted);
  const auto [position, fold] = member.staging.next(&op_state);
  member.copying_in = op_state.order().piece_at(position);
  if (!fold) {
    const bool is_sent = member.ticket + 1 == members_.size() &&
                         (op_state.passes_through() || op_state.board().went_ahead(position));
    const uint64_t sent_bytes = is_sent ? op_state.operation().bytes() / op_state.piece_count() : 0;
    Effort effort = copy_of(op_state, 1) + node_.memory.sealing(sent_bytes);
    effort.nearby_bytes = effort.memory_bytes;
    return start(member, Activity::kCopyIn, Stage::kCopy, effort, 0);
  }
  start_work(member, node_.memory.prepare(op_state, *fold));
  member.direct_folds_resume =
      member.posted +
      engine::pause_after_direct_fold(op_state.operation().piece(member.copying_in).count,
                                      member.work->output->bytes);
}

void SimRanks::publish_staging(const Member& member) {
  node_.memory.set_ready(member.posted, member.ticket, member.staging.ready(),
                         member.staging.passed());
}

void SimRanks::on_done(uint32_t index) {
  Member& member = members_[index];
  if (member.activity == Activity::kGone) return;
  if (member.until > world_.now()) {
    const Leg interrupted{member.until, Stage::kMessageCpu, node_.id};
    return world_.events.schedule<&SimRanks::on_done>(node_.id, this, index, interrupted);
  }
  member.until = world_.now();
  if (world_.recorder) record(member);
  if (world_.phases) time_phases(member);
  leave_core(member);
  ++idle_;
  end_activity(member, std::exchange(member.activity, Activity::kNone));
  if (member.activity == Activity::kNone) {
    wait_unless_calling(member);
    if (member.may_drive) set_driving(member, member.waiting);
    note_idle(member);
  }
  own_due_ = copies_due_ = true;
  node_.settle();
}

void SimRanks::end_activity(Member& member, Activity activity) {
  SimMemory& memory = node_.memory;
  if (activity == Activity::kCompute) {
    if (world_.program.follows_arrival(member.posted + 1))
      world_.note_arrival(world_.program.step_of(member.posted + 1), member.rank);
  } else if (activity == Activity::kPost) {
    post(member);
  } else if (activity == Activity::kCopyIn) {
    publish_staging(member);
  } else if (activity == Activity::kWork) {
    if (const auto* fold = std::get_if<protocol::Fold>(&member.work->what); fold && fold->direct)
      publish_staging(member);
    if (auto next = memory.publish(std::move(*member.work))) start_work(member, std::move(*next));
  } else if (activity == Activity::kPlay) {
    finish_job(member);
  } else if (activity == Activity::kCopyOut) {
    ++member.copied_out;
  } else if (activity == Activity::kDeliver) {
    SimOp& op_state = memory.op_state(member.delivered + 1);
    if (const auto early = node_.ledger.early_result(op_state.seq())) op_state.store_small(*early);
    world_.note_value(op_state.exactness(member.rank));
    deliver(member);
  } else if (activity == Activity::kReturn) {
    finish(member);
  }
}

void SimRanks::post(Member& member) {
  const Duration stride = world_.now() - std::exchange(member.last_entered, world_.now());
  member.ticket = node_.memory.enter(++member.posted, member.rank, stride);
  SimOp& op_state = node_.memory.op_state(member.posted);
  if (op_state.scripted)
    node_.players->enter(&member - members_.data(), member.posted, op_state.operation(), op_state,
                         op_state.copies_in);
  if (completes_locally()) node_.ledger.await_locally(member.posted);
  const uint32_t ready = op_state.copies_in ? 0 : op_state.piece_count();
  node_.memory.set_ready(member.posted, member.ticket, ready, ready);
  if (!op_state.copies_in || op_state.scripted) return;
  if (member.may_drive && engine::hands_back_to_stage(op_state.operation().bytes()))
    engine_of(member)->hand_back();
  member.staging = {world_.layout, member.rank, member.ticket, op_state.operation(),
                    member.posted >= member.direct_folds_resume &&
                        op_state.mechanisms().allows(protocol::Mechanism::kDirectFolds)};
}

void SimRanks::deliver(Member& member) {
  member.copied_out = 0;
  if (!world_.program.starts_step(++member.delivered + 1)) return;
  world_.note_finish(world_.program.step_of(member.delivered), member.rank);
  start_compute(member);
}

void SimRanks::finish(Member& member) {
  node_.memory.finish(++member.finished, member.rank);
  if (member.finished > member.delivered) return deliver(member);
  if (world_.program.step_of(member.finished + 1) == world_.scenario.turns()) stop(member);
}

// ---- Faults ----

void SimRanks::suspend(Rank rank, Time end) {
  const uint32_t index = world_.layout.local_index(rank);
  Member& member = members_[index];
  if (end == kNever) return stop(member);
  leave_core(member);
  stop_waiting(member);
  member.until = std::max(member.until, end);
  if (member.activity != Activity::kNone) return;
  --idle_;
  member.activity = Activity::kSuspended;
  world_.events.schedule<&SimRanks::on_done>(node_.id, this, index,
                                             Leg{end, Stage::kCompute, node_.id});
}

void SimRanks::fail(Rank rank, const protocol::Outcome& outcome) {
  Member& member = members_[world_.layout.local_index(rank)];
  if (member.activity == Activity::kGone) return;
  SimMemory& memory = node_.memory;
  while (member.finished < std::max(outcome.last_success, memory.committed())) {
    const Seq seq = ++member.finished;
    LC_CHECK(seq <= member.posted);
    if (seq > memory.committed() && memory.op_state(seq).operation().small_result_bytes() > 0) {
      memory.op_state(seq).store_small(outcome.results.rbegin()[outcome.last_success - seq]);
    }
    memory.finish(seq, rank);
  }
  const Seq failed = member.finished + 1;
  world_.totals().failures.push_back(
      {rank, world_.now(), failed, failed <= outcome.last_in_doubt, outcome});
  stop(member);
}

}  // namespace lc::sim
