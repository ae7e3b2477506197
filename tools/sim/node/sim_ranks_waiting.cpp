// Which of a node's waiting ranks are awake, and whether the first is driving the engine.

#include "sim/node/node.hpp"

namespace lc::sim {

void SimRanks::note_idle(Member& member) {
  next_sleep_ = std::min(next_sleep_, member.until + node_.cores.spin());
}

void SimRanks::put_to_sleep() {
  next_sleep_ = kNever;
  for (Member& member : members_) {
    if (member.activity != Activity::kNone || !member.waiting || member.asleep) continue;
    member.asleep = world_.now() > member.until + node_.cores.spin() && !is_held(member);
    member.asleep ? void(++asleep_) : note_idle(member);
    if (!member.asleep || !is_driver(member)) continue;
    set_driving(false);
    node_.engine->hand_back();
  }
}

void SimRanks::wake(uint32_t count) {
  note_sleepers();
  for (Member& member : members_) {
    if (asleep_ == 0 || count == 0) return;
    if (!std::exchange(member.asleep, false)) continue;
    --asleep_;
    --count;
    node_.cores.note_wake_up();
    member.until = member.woken = all_woken_ = world_.now() + world_.host.wake;
    note_idle(member);
    if (is_driver(member)) set_driving(true);
    own_due_ = copies_due_ = true;
  }
}

uint32_t SimRanks::awake() const {
  if (all_woken_ <= world_.now()) return waiting_ - asleep_;
  return std::ranges::count_if(members_, [&](const Member& member) {
    return member.waiting && !member.asleep && member.woken <= world_.now();
  });
}

// The engine may have gone to sleep expecting this rank to make the sums.
void SimRanks::set_waiting(Member& member, bool waiting) {
  if (std::exchange(member.waiting, waiting) == waiting) return;
  waiting ? ++waiting_ : --waiting_;
  if (&member == members_.data() && node_.engine)
    waiting ? decide_who_drives() : set_driving(false);
  if (!waiting && awake() == 0) node_.wake_engine();
}

uint64_t SimRanks::bytes_in_flight(const Member& member) const {
  uint64_t bytes = 0;
  for (Seq seq = member.finished + 1; seq <= member.posted; ++seq)
    bytes += world_.program[seq].bytes;
  return bytes;
}

void SimRanks::decide_who_drives() {
  may_drive_ = engine::rank_drives(!node_.cores.shared(), node_.cores.has_spare(),
                                   bytes_in_flight(members_.front()));
  if (!may_drive_) node_.engine->hand_back();
}

void SimRanks::set_driving(bool driving) {
  if (std::exchange(driving_, driving) == driving) return;
  driving ? node_.engine->note_driver_came() : node_.engine->note_driver_left();
}

void SimRanks::stop_waiting(Member& member) {
  asleep_ -= std::exchange(member.asleep, false);
  set_waiting(member, false);
}

// A call posts what it can before it returns or waits. To confirm what is committed is no wait.
void SimRanks::wait_unless_calling(Member& member) {
  if (!member.staging.done()) return;
  if (has_part_work(member)) return set_waiting(member, false);
  const bool confirms = member.finished < member.delivered && member.delivered == member.posted;
  if (confirms && member.posted <= node_.memory.committed()) return;
  if (!may_post(member)) return set_waiting(member, true);
  if (world_.program[member.posted + 1].first == 0) set_waiting(member, false);
}

void SimRanks::note_driver_progress() {
  Member& driver = members_.front();
  if (driver.activity == Activity::kNone) driver.until = world_.now();
}

void SimRanks::release_driver() {
  note_driver_progress();
  dispatch();
}

bool SimRanks::is_held(const Member& member) const {
  return is_driver(member) && node_.engine->holds_driver();
}

bool SimRanks::is_spared(const Member& member) const {
  return is_driver(member) && engine::spares_driver(awake());
}

}  // namespace lc::sim
