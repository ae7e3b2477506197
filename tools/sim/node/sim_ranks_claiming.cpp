// Which waiting rank gets a piece of the node's work, and how long it queues for shared words.

#include <ranges>

#include "sim/node/node.hpp"

namespace lc::sim {

using Word = Contention::Word;

void SimRanks::offer(engine::WorkKind work_kind) {
  const SimMemory& memory = node_.memory;
  switch (work_kind) {
    case engine::WorkKind::kOnwardTake:
      if (memory.has_takes()) offer_work(work_kind, &SimMemory::claim_onward_take);
      return;
    case engine::WorkKind::kStayingTake:
      if (memory.has_takes()) offer_work(work_kind, &SimMemory::claim_staying_take);
      return;
    case engine::WorkKind::kTask:
      if (memory.has_tasks()) offer_work(work_kind, &SimMemory::claim_task);
      return;
    case engine::WorkKind::kFinalFold:
      offer_domain_sums();
      if (memory.may_have_finals()) offer_work(work_kind, &SimMemory::claim_final);
      return;
    case engine::WorkKind::kEarlyFold:
      if (memory.early_due() <= world_.now()) offer_work(work_kind, &SimMemory::claim_early);
      return;
    case engine::WorkKind::kCopyResult:
      if (copies_due_) copies_due_ = !offer(&SimRanks::start_copy_out);
  }
}

void SimRanks::offer_work(engine::WorkKind work_kind, std::optional<Work> (SimMemory::*claim)()) {
  while (Member* worker = find_worker(work_kind)) {
    std::optional<Work> work = (node_.memory.*claim)();
    if (!work) return;
    const bool has_divided = work->only_divides;
    queue_for_claim(*worker, *work);
    start_work(*worker, std::move(*work));
    if (has_divided) offer_domain_sums();
  }
}

// Those that drive come last, since any other sees new work while they are still in their turns.
SimRanks::Member* SimRanks::find_worker(engine::WorkKind work_kind) {
  if (idle_ == asleep_ || !node_.cores.any_free()) return nullptr;
  for (Member& member : members_ | std::views::reverse) {
    if (member.activity != Activity::kNone || member.asleep) continue;
    const bool fills_in = &member != between_turns_ && engine::suits_idle_driver(work_kind);
    if (!is_held(member) && (fills_in || !is_spared(member))) return &member;
  }
  return nullptr;
}

void SimRanks::offer_domain_sums() {
  if (node_.memory.has_domains()) offer(&SimRanks::start_domain_sum);
}

void SimRanks::start_domain_sum(Member& member) {
  if (is_spared(member)) return;
  if (std::optional<Work> work = node_.memory.claim_domain_sum(&member - members_.data()))
    start_work(member, std::move(*work));
}

void SimRanks::queue_for(Member& member, Word word, uint32_t number, uint32_t updates) {
  member.delay += contention_.wait_for(word, number, world_.now(), updates);
}

// The idle ranks that look all the time race for it. Otherwise the first to look again gets it.
void SimRanks::queue_for_claim(Member& member, const Work& work) {
  const auto is_idle = [](const Member& some) {
    return some.activity == Activity::kNone && !some.asleep;
  };
  const uint32_t racers =
      std::ranges::count_if(members_ | std::views::take(engine::kTeamRanks), is_idle);
  if (member.until < world_.now())
    member.delay +=
        engine::look_period(&member - members_.data(), members_.size()) / (idle_ - asleep_ + 1);
  const uint32_t updates = std::max(racers, 1U);
  if (const auto* take = std::get_if<Work::Take>(&work.what))
    return queue_for(member, Word::kTakes, take->engine, updates);
  if (const auto* task = std::get_if<Work::TaskPlace>(&work.what))
    return queue_for(member, Word::kTasks, task->engine, updates);
  queue_for(member, Word::kFolds, 0, updates);
  member.delay += contention_.reading_entries();
}

void SimRanks::queue_to_post(Member& member, bool halo) {
  if (halo) queue_for(member, Word::kOfTeam, engine::team_of(&member - members_.data()), 1);
  queue_for(member, Word::kTickets, 0, 1);
}

// It stops waiting, and begins again for the next call.
void SimRanks::queue_to_return(Member& member) {
  queue_for(member, Word::kOfTeam, engine::team_of(&member - members_.data()), 2);
}

}  // namespace lc::sim
