#include "sim/crew.hpp"

#include "sim/node.hpp"

namespace lc::sim {

Crew::Crew(World& world, Node& node) : world_(world), node_(node) {
  members_.reserve(world.layout.ranks_on(node.id).size());
  for (const Rank rank : world.layout.ranks_on(node.id)) members_.push_back({rank});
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
  if (node_.workbench.take_news()) own_due_ = copies_due_ = true;
  if (own_due_) own_due_ = !offer(&Crew::start_own);
  offer_work(&Workbench::claim_due);
  if (copies_due_) copies_due_ = !offer(&Crew::start_copy_out);
  offer_work(&Workbench::claim_early);
  set_alarm();
}

// Returns whether there were cores to ask every idle rank.
bool Crew::offer(void (Crew::*starter)(Member&)) {
  for (Member& member : members_) {
    if (member.task != Task::kNone) continue;
    if (!node_.cores.any_free()) return false;
    (this->*starter)(member);
  }
  return true;
}

void Crew::offer_work(std::optional<Work> (Workbench::*claim)()) {
  while (idle_ > 0 && node_.cores.any_free()) {
    std::optional<Work> work = (node_.workbench.*claim)();
    if (!work) return;
    start_work(*std::ranges::find(members_, Task::kNone, &Member::task), std::move(*work));
  }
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
  node_.settle();
}

bool Crew::copies(const Site& site) const {
  return site.operation.is_bulk() && world_.scenario.play.buffers == workload::Buffers::kPrivate;
}

bool Crew::may_post(const Member& member) const {
  if (member.posted == member.finished) return true;
  const Program& program = world_.program;
  const Seq next = member.posted + 1;
  const bool blocks = world_.scenario.play.order == workload::Order::kBlocking &&
                      program[next].role != program[member.posted].role;
  return !program.starts_step(next) && !blocks && program.has_room(member.finished, next);
}

void Crew::start_own(Member& member) {
  if (member.to_copy_in > 0) {
    const Site& site = node_.workbench.site(member.posted);
    start(member, Task::kCopyIn, Stage::kCopy, copy_of(site, 1), 0);
  } else if (member.finished < std::min(member.posted, node_.workbench.committed())) {
    const Site& site = node_.workbench.site(member.finished + 1);
    const uint32_t pieces = copies(site) ? site.piece_count - member.copied_out : 0;
    const Effort effort = site.role == Role::kHalo ? halo_copy() : copy_of(site, pieces);
    start(member, Task::kReturn, Stage::kCopy, effort, 1);
  } else if (may_post(member)) {
    const bool halo = world_.program[member.posted + 1].role == Role::kHalo;
    start(member, Task::kPost, Stage::kCopy, halo ? halo_copy() : Effort{}, 1);
  }
}

void Crew::start_copy_out(Member& member) {
  if (member.finished == member.posted) return;
  const Site& site = node_.workbench.site(member.finished + 1);
  if (copies(site) && site.is_stored(member.copied_out)) {
    start(member, Task::kCopyOut, Stage::kCopy, copy_of(site, 1), 0);
  }
}

Effort Crew::copy_of(const Site& site, uint32_t pieces) const {
  return world_.costs.copy(site.operation.bytes() * pieces / site.piece_count);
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
  const Time begin = world_.now() + node_.cores.wake_time(member.until) +
                     handoffs * world_.host.shared_memory_latency;
  --idle_;
  node_.cores.take();
  member.task = task;
  member.until = node_.cores.spend(begin, stage, effort);
  world_.events.schedule<&Crew::on_done>(node_.id, this, &member - members_.data(),
                                         Leg{begin, Stage::kHandoff, node_.id},
                                         Leg{member.until, stage, node_.id});
}

void Crew::start_compute(Member& member) {
  const uint32_t step = world_.program.step_of(member.finished + 1);
  member.task = step < world_.scenario.workload.steps ? Task::kCompute : Task::kGone;
  if (member.task == Task::kGone) return;
  if (!node_.cores.shared()) node_.cores.take();
  member.until = world_.now() + world_.compute_time(step, member.rank);
  world_.events.schedule<&Crew::on_done>(node_.id, this, &member - members_.data(),
                                         Leg{member.until, Stage::kCompute, node_.id});
}

// The engine stays where it last ran, and that is a waiting rank's core if there has been one.
void Crew::interrupt(Duration time) {
  const auto appeal = [](const Member& member) {
    return member.task == Task::kWork      ? 3
           : member.task > Task::kCompute  ? 2
           : member.task == Task::kCompute ? 1
                                           : 0;
  };
  std::ranges::max_element(members_, {}, appeal)->until += time;
}

// ---- The end of a task ----

void Crew::on_done(uint32_t index) {
  Member& member = members_[index];
  if (member.until > world_.now()) {
    const Leg interrupted{member.until, Stage::kMessageCpu, node_.id};
    return world_.events.schedule<&Crew::on_done>(node_.id, this, index, interrupted);
  }
  if (member.task != Task::kCompute || !node_.cores.shared()) node_.cores.release();
  ++idle_;
  end_task(member, std::exchange(member.task, Task::kNone));
  own_due_ = copies_due_ = true;
  node_.settle();
}

void Crew::end_task(Member& member, Task task) {
  Workbench& workbench = node_.workbench;
  if (task == Task::kCompute) {
    world_.note_arrival(world_.program.step_of(member.posted + 1), member.rank);
  } else if (task == Task::kPost) {
    post(member);
  } else if (task == Task::kCopyIn) {
    const uint32_t ready = workbench.site(member.posted).piece_count - --member.to_copy_in;
    workbench.set_ready(member.posted, member.ticket, ready - 1, ready);
  } else if (task == Task::kWork) {
    if (auto next = workbench.publish(std::move(*member.work)))
      start_work(member, std::move(*next));
  } else if (task == Task::kCopyOut) {
    ++member.copied_out;
  } else {
    finish(member);
  }
}

void Crew::post(Member& member) {
  member.ticket = node_.workbench.enter(++member.posted, member.rank);
  const Site& site = node_.workbench.site(member.posted);
  if (copies(site)) {
    member.to_copy_in = site.piece_count;
  } else {
    node_.workbench.set_ready(member.posted, member.ticket, 0, site.piece_count);
  }
}

void Crew::finish(Member& member) {
  node_.workbench.finish(++member.finished, member.rank);
  member.copied_out = 0;
  if (!world_.program.starts_step(member.finished + 1)) return;
  world_.note_finish(world_.program.step_of(member.finished));
  --idle_;
  start_compute(member);
}

}  // namespace lc::sim
