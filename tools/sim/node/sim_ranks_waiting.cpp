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
    if (!member.asleep || !member.may_drive) continue;
    set_driving(member, false);
    engine_of(member)->hand_back();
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
    if (member.may_drive) set_driving(member, true);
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
  if (engine_of(member)) waiting ? decide_who_drives(member) : set_driving(member, false);
  if (!waiting && awake() == 0) node_.wake_engines();
}

uint64_t SimRanks::bytes_in_flight(const Member& member) const {
  uint64_t bytes = 0;
  for (Seq seq = member.finished + 1; seq <= member.posted; ++seq)
    bytes += world_.program[seq].bytes;
  return bytes;
}

SimEngine* SimRanks::engine_of(const Member& member) const {
  const size_t index = &member - members_.data();
  return index < node_.engines.size() ? node_.engines[index].get() : nullptr;
}

bool SimRanks::engine_carries_pieces(const Member& member) const {
  bool divided = false;
  for (Seq seq = member.finished + 1; seq <= member.posted; ++seq)
    divided |= protocol::is_divided(node_.memory.op_state(seq).operation(), world_.engines);
  return engine::carries_pieces(&member - members_.data(), divided);
}

void SimRanks::decide_who_drives(Member& member) {
  const uint32_t number = &member - members_.data();
  const uint64_t bytes = bytes_in_flight(member);
  member.may_drive =
      (number == 0 || engine_carries_pieces(member)) &&
      engine::rank_drives(!node_.cores.shared(), node_.cores.has_spare(number), bytes);
  if (!member.may_drive) engine_of(member)->hand_back();
}

void SimRanks::set_driving(Member& member, bool driving) {
  if (std::exchange(member.driving, driving) == driving) return;
  driving ? engine_of(member)->note_driver_came() : engine_of(member)->note_driver_left();
}

void SimRanks::stop_waiting(Member& member) {
  asleep_ -= std::exchange(member.asleep, false);
  set_waiting(member, false);
}

// A call posts what it can before it returns or waits. To confirm what is committed is no wait.
void SimRanks::wait_unless_calling(Member& member) {
  if (!member.staging.done() || stages_for_script(member)) return;
  if (has_part_work(member)) return set_waiting(member, false);
  const bool confirms = member.finished < member.delivered && member.delivered == member.posted;
  if (confirms && member.posted <= node_.memory.committed()) return;
  if (!may_post(member)) return set_waiting(member, true);
  if (world_.program[member.posted + 1].first == 0) set_waiting(member, false);
}

void SimRanks::note_driver_progress(uint32_t number) {
  Member& driver = members_[number];
  if (driver.activity == Activity::kNone) driver.until = world_.now();
}

void SimRanks::release_driver(uint32_t number) {
  note_driver_progress(number);
  between_turns_ = &members_[number];
  dispatch();
  between_turns_ = nullptr;
}

bool SimRanks::is_held(const Member& member) const {
  return member.may_drive && engine_of(member)->holds_driver();
}

bool SimRanks::is_spared(const Member& member) const {
  return member.may_drive && engine::spares_driver(awake(), engine_carries_pieces(member));
}

}  // namespace lc::sim
