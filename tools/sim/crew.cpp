#include "sim/crew.hpp"

#include <ranges>

#include "base/check.hpp"
#include "sim/node.hpp"

namespace lc::sim {

Crew::Crew(World& world, Node& node)
    : world_(world),
      node_(node),
      may_drive_(node.engine && engine::rank_drives(!node.cores.shared(), node.cores.has_spare(),
                                                    world.scenario.workload.vector_bytes)) {
  members_.reserve(world.layout.ranks_on(node.id).size());
  for (const Rank rank : world.layout.ranks_on(node.id)) members_.push_back({rank});
  idle_ = members_.size();
}

void Crew::start() {
  for (Member& member : members_) start_compute(member);
}

std::vector<Rank> Crew::absent_from(Seq seq) const {
  std::vector<Rank> absent;
  for (const Member& member : members_) {
    if (member.posted < seq) absent.push_back(member.rank);
  }
  return absent;
}

// ---- Finding something to do ----

void Crew::dispatch() {
  if (idle_ == asleep_) return set_alarm();
  if (node_.workbench.take_news()) own_due_ = copies_due_ = true;
  if (idle_ == asleep_ + 1 && is_held(members_.front()) && members_.front().task == Task::kNone)
    return;
  if (own_due_) own_due_ = !offer(&Crew::start_own);
  for (const engine::Chore chore : engine::kChores) offer(chore);
  looked_ = node_.cores.any_free();
  set_alarm();
}

// Returns whether every idle rank could be asked.
bool Crew::offer(void (Crew::*starter)(Member&)) {
  for (Member& member : members_) {
    if (member.task != Task::kNone || member.asleep || is_held(member)) continue;
    if (!node_.cores.any_free()) return false;
    (this->*starter)(member);
  }
  return !is_held(members_.front());
}

void Crew::offer(engine::Chore chore) {
  const Workbench& workbench = node_.workbench;
  switch (chore) {
    case engine::Chore::kJob:
      if (workbench.has_jobs()) offer_work(&Workbench::claim_job);
      return;
    case engine::Chore::kFinalFold:
      if (workbench.may_have_finals()) offer_work(&Workbench::claim_final);
      return;
    case engine::Chore::kEarlyFold:
      if (workbench.early_due() <= world_.now()) offer_work(&Workbench::claim_early);
      return;
    case engine::Chore::kCopyResult:
      if (copies_due_) copies_due_ = !offer(&Crew::start_copy_out);
  }
}

void Crew::offer_work(std::optional<Work> (Workbench::*claim)()) {
  while (Member* worker = find_worker()) {
    std::optional<Work> work = (node_.workbench.*claim)();
    if (!work) return;
    start_work(*worker, std::move(*work));
  }
}

// The first rank comes last, since any other sees new work while that one is still in its turn.
Crew::Member* Crew::find_worker() {
  if (idle_ == asleep_ || !node_.cores.any_free()) return nullptr;
  for (Member& member : members_ | std::views::reverse) {
    if (member.task != Task::kNone || member.asleep) continue;
    return is_held(member) || is_spared(member) ? nullptr : &member;
  }
  return nullptr;
}

void Crew::set_alarm() {
  if (idle_ == 0) return;
  const Time due = node_.workbench.early_due();
  if (due <= world_.now() || due >= alarm_) return;
  alarm_ = due;
  world_.events.schedule<&Crew::on_alarm>(node_.id, this, 0, Leg{due, Stage::kPatience, node_.id});
}

void Crew::on_alarm(uint32_t /*unused*/) {
  if (alarm_ != world_.now()) return;
  alarm_ = kNever;
  wake(1);
  node_.settle();
}

bool Crew::completes_locally() const {
  return world_.scenario.play.completion == workload::Completion::kLocal;
}

// Of its next operation, ahead of the commit.
bool Crew::has_output(const Member& member) const {
  if (!completes_locally() || !is_agreed(world_.algorithm)) return false;
  if (member.delivered == member.posted || node_.ledger.frozen()) return false;
  const Seq seq = member.delivered + 1;
  return node_.workbench.site(seq).has_output(member.rank) || node_.ledger.early_result(seq);
}

void Crew::start_delivery(Member& member, Task task) {
  const Site& site = node_.workbench.site(member.delivered + 1);
  const uint32_t pieces = site.copies_out ? site.piece_count() - member.copied_out : 0;
  start(member, task, Stage::kCopy, site.role == Role::kHalo ? halo_copy() : copy_of(site, pieces),
        1);
  const uint64_t bytes = site.operation().bytes() * pieces / site.piece_count();
  if (is_driver(member) && engine::hands_back_to_copy(bytes, node_.ledger, site.seq()))
    node_.engine->hand_back();
}

bool Crew::may_post(const Member& member) const {
  if (member.posted == node_.workbench.completed() + protocol::kWindow) return false;
  if (member.posted == member.finished) return true;
  const Program& program = world_.program;
  const Seq next = member.posted + 1;
  const bool blocks = world_.scenario.play.order == workload::Order::kBlocking &&
                      member.delivered < member.posted &&
                      program[next].role != program[member.posted].role;
  return !program.starts_step(next) && !blocks && program.has_room(member.finished, next);
}

void Crew::start_own(Member& member) {
  if (member.to_copy_in > 0) {
    const Site& site = node_.workbench.site(member.posted);
    start(member, Task::kCopyIn, Stage::kCopy, copy_of(site, 1), 0);
  } else if (member.finished < std::min(member.posted, node_.workbench.committed())) {
    if (member.finished == member.delivered) return start_delivery(member, Task::kReturn);
    start(member, Task::kReturn, Stage::kCopy, {}, 1);
  } else if (may_post(member)) {
    const bool halo = world_.program[member.posted + 1].role == Role::kHalo;
    start(member, Task::kPost, Stage::kCopy, halo ? halo_copy() : Effort{}, 1);
  } else if (has_output(member)) {
    start_delivery(member, Task::kDeliver);
  }
}

void Crew::start_copy_out(Member& member) {
  if (member.delivered == member.posted) return;
  const Site& site = node_.workbench.site(member.delivered + 1);
  if (site.copies_out && site.is_stored(member.copied_out)) {
    start(member, Task::kCopyOut, Stage::kCopy, copy_of(site, 1), 0);
  }
}

Effort Crew::copy_of(const Site& site, uint32_t pieces) const {
  return world_.costs.copy(site.operation().bytes() * pieces / site.piece_count());
}

Effort Crew::halo_copy() const {
  return world_.costs.copy(workload::NeighbourGrid::kDirections *
                           world_.scenario.workload.halo_bytes);
}

// One handoff to learn of the work, and one for others to learn that it is done.
void Crew::start_work(Member& member, Work work) {
  member.work = std::move(work);
  start(member, Task::kWork, member.work->stage(), member.work->effort, 2);
}

void Crew::start(Member& member, Task task, Stage stage, Effort effort, int handoffs) {
  const Time begin =
      std::max(world_.now(), member.until) + handoffs * world_.host.shared_memory_latency;
  if (is_driver(member) && member.waiting) node_.engine->note_driver_left();
  --idle_;
  node_.cores.take();
  member.holds_core = true;
  member.task = task;
  member.since = world_.now();
  member.until = node_.cores.spend(begin, stage, effort);
  world_.events.schedule<&Crew::on_done>(node_.id, this, &member - members_.data(),
                                         Leg{begin, Stage::kHandoff, node_.id},
                                         Leg{member.until, stage, node_.id});
}

void Crew::start_compute(Member& member) {
  const uint32_t step = world_.program.step_of(member.delivered + 1);
  if (step == world_.scenario.turns()) {
    if (member.finished == member.delivered) stop(member);
    return;
  }
  --idle_;
  set_waiting(member, false);
  if (is_driver(member) && (completes_locally() || engine::sends_after_commit(node_.ledger)))
    node_.engine->hand_back();
  member.task = Task::kCompute;
  member.holds_core = !node_.cores.shared();
  if (member.holds_core) node_.cores.take();
  node_.cores.start_compute();
  member.background_paid = node_.cores.background_time();
  member.until = world_.now() + world_.compute_time(step, member.rank);
  if (node_.cores.take_turns()) member.until = node_.cores.compute_until(member.until);
  world_.note_activity(member.until);
  world_.events.schedule<&Crew::on_done>(node_.id, this, &member - members_.data(),
                                         Leg{member.until, Stage::kCompute, node_.id});
}

// The engine stays where it last ran, and that is a waiting rank's core if there has been one.
void Crew::interrupt(Duration time) {
  const auto appeal = [](const Member& member) {
    return !member.holds_core              ? 0
           : member.task == Task::kCompute ? 1
           : member.task == Task::kWork    ? 3
                                           : 2;
  };
  std::ranges::max_element(members_, {}, appeal)->until += time;
}

// ---- The end of a task ----

void Crew::leave_core(Member& member) {
  if (std::exchange(member.holds_core, false)) node_.cores.release();
}

void Crew::stop(Member& member) {
  if (member.task == Task::kGone) return;
  if (member.task == Task::kNone) --idle_;
  stop_waiting(member);
  // A program that has run its last step goes on to some other call.
  if (is_driver(member)) node_.engine->hand_back();
  member.task = Task::kGone;
  leave_core(member);
  ++world_.ranks_stopped;
}

void Crew::record(const Member& member) {
  const auto note = [&](Seq seq, std::string_view what, uint32_t piece) {
    world_.recorder->note_work(seq, what, node_.id, member.rank, piece, member.since, world_.now());
  };
  if (member.task == Task::kWork) node_.workbench.record(*member.work, member.rank);
  if (member.task == Task::kPost) note(member.posted + 1, "post", 0);
  if (member.task == Task::kCopyIn) note(member.posted, "copy_in", next_to_copy_in(member));
  if (member.task == Task::kCopyOut) note(member.delivered + 1, "copy_out", member.copied_out);
  if (member.task == Task::kDeliver) note(member.delivered + 1, "ready", 0);
  if (member.task == Task::kReturn) note(member.finished + 1, "return", 0);
}

uint32_t Crew::next_to_copy_in(const Member& member) const {
  const Site& site = node_.workbench.site(member.posted);
  return site.order().piece_at(site.piece_count() - member.to_copy_in);
}

void Crew::on_done(uint32_t index) {
  Member& member = members_[index];
  if (member.task == Task::kGone) return;
  if (member.task == Task::kCompute && completes_locally()) {
    const Duration background = node_.cores.background_time();
    member.until += background - std::exchange(member.background_paid, background);
  }
  if (member.until > world_.now()) {
    const Leg interrupted{member.until, Stage::kMessageCpu, node_.id};
    return world_.events.schedule<&Crew::on_done>(node_.id, this, index, interrupted);
  }
  if (world_.recorder) record(member);
  leave_core(member);
  ++idle_;
  end_task(member, std::exchange(member.task, Task::kNone));
  if (member.task == Task::kNone) {
    wait_unless_calling(member);
    note_idle(member);
  }
  own_due_ = copies_due_ = true;
  node_.settle();
}

void Crew::end_task(Member& member, Task task) {
  Workbench& workbench = node_.workbench;
  if (task == Task::kCompute) {
    node_.cores.end_compute();
    world_.note_arrival(world_.program.step_of(member.posted + 1), member.rank);
  } else if (task == Task::kPost) {
    post(member);
  } else if (task == Task::kCopyIn) {
    const uint32_t ready = workbench.site(member.posted).piece_count() - --member.to_copy_in;
    workbench.set_ready(member.posted, member.ticket, ready);
  } else if (task == Task::kWork) {
    if (auto next = workbench.publish(std::move(*member.work)))
      start_work(member, std::move(*next));
  } else if (task == Task::kCopyOut) {
    ++member.copied_out;
  } else if (task == Task::kDeliver) {
    Site& site = workbench.site(member.delivered + 1);
    if (const auto early = node_.ledger.early_result(site.seq())) site.store_small(*early);
    world_.note_value(site.verdict(member.rank));
    deliver(member);
  } else if (task == Task::kReturn) {
    finish(member);
  }
}

void Crew::post(Member& member) {
  const Duration stride = world_.now() - std::exchange(member.last_entered, world_.now());
  member.ticket = node_.workbench.enter(++member.posted, member.rank, stride);
  const Site& site = node_.workbench.site(member.posted);
  if (completes_locally()) node_.ledger.await_locally(member.posted);
  member.to_copy_in = site.copies_in ? site.piece_count() : 0;
  node_.workbench.set_ready(member.posted, member.ticket, site.piece_count() - member.to_copy_in);
}

void Crew::deliver(Member& member) {
  member.copied_out = 0;
  if (!world_.program.starts_step(++member.delivered + 1)) return;
  world_.note_finish(world_.program.step_of(member.delivered), member.rank);
  start_compute(member);
}

void Crew::finish(Member& member) {
  node_.workbench.finish(++member.finished, member.rank);
  if (member.finished > member.delivered) return deliver(member);
  if (world_.program.step_of(member.finished + 1) == world_.scenario.turns()) stop(member);
}

// ---- Faults ----

void Crew::suspend(Rank rank, Time end) {
  const uint32_t index = world_.layout.local_index(rank);
  Member& member = members_[index];
  if (end == kNever) return stop(member);
  leave_core(member);
  stop_waiting(member);
  member.until = std::max(member.until, end);
  if (member.task != Task::kNone) return;
  --idle_;
  member.task = Task::kSuspended;
  world_.events.schedule<&Crew::on_done>(node_.id, this, index,
                                         Leg{end, Stage::kCompute, node_.id});
}

void Crew::fail(Rank rank, const protocol::Outcome& outcome) {
  Member& member = members_[world_.layout.local_index(rank)];
  if (member.task == Task::kGone) return;
  Workbench& workbench = node_.workbench;
  while (member.finished < std::max(outcome.last_success, workbench.committed())) {
    const Seq seq = ++member.finished;
    LC_CHECK(seq <= member.posted);
    if (seq > workbench.committed() && workbench.site(seq).operation().small_result_bytes() > 0) {
      workbench.site(seq).store_small(outcome.results.rbegin()[outcome.last_success - seq]);
    }
    workbench.finish(seq, rank);
  }
  const Seq failed = member.finished + 1;
  world_.totals().failures.push_back(
      {rank, world_.now(), failed, failed <= outcome.last_in_doubt, outcome});
  stop(member);
}

}  // namespace lc::sim
