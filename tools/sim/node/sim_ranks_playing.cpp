// Which waiting rank posts, and which play the rows of scripts (scripts/sim_players.hpp).

#include <ranges>

#include "sim/node/node.hpp"

namespace lc::sim {

// The first rank's process has the card. While that rank is away, the next that waits stands for
// its engine's thread. A poster makes what writes are left before it leaves.
const SimRanks::Member* SimRanks::poster() const {
  const auto found = std::ranges::find(members_, true, &Member::waiting);
  return found == members_.end() ? nullptr : &*found;
}

bool SimRanks::stages_for_script(const Member& member) const {
  return node_.players && node_.players->is_staging(&member - members_.data());
}

// Returns false if the rank has given all of its input.
bool SimRanks::start_script_staging(Member& member) {
  const auto job = node_.players->start_staging(&member - members_.data());
  job ? start_job(member, *job) : wait_unless_calling(member);
  return job.has_value();
}

void SimRanks::offer_writes() {
  const Member* posting = poster();
  if (!posting || posting->activity != Activity::kNone || posting->asleep || is_held(*posting) ||
      !node_.cores.any_free())
    return;
  const uint32_t index = posting - members_.data();
  if (const auto job = node_.players->start_write(index)) start_job(members_[index], *job);
}

void SimRanks::offer_rows() {
  const Member* spared = engine::spares_driver(awake()) ? poster() : nullptr;
  for (Member& member : members_ | std::views::reverse) {
    if (!node_.cores.any_free()) return;
    if (member.activity != Activity::kNone || member.asleep || is_held(member)) continue;
    const uint32_t index = &member - members_.data();
    std::optional<SimPlayers::Job> job = node_.players->start_exchange_row(index);
    if (!job)
      job = &member == spared ? node_.players->start_own_fold(index)
                              : node_.players->start_row(index);
    if (job) start_job(member, *job);
  }
}

void SimRanks::start_job(Member& member, const SimPlayers::Job& job) {
  member.delay += job.overhead;
  member.use = job.use;
  start(member, Activity::kPlay, job.stage, job.effort, 0);
}

void SimRanks::time_phases(const Member& member) {
  const bool computes = member.activity == Activity::kCompute;
  const Use use = computes                             ? Use::kProgram
                  : member.activity == Activity::kPlay ? member.use
                                                       : Use::kCalls;
  world_.phases->note_work(node_.id, use, member.since, world_.now());
  const uint32_t step = world_.program.step_of(member.posted + 1);
  if (computes) world_.phases->mark(node_.id, step, Phase::kCompute, world_.now());
}

void SimRanks::finish_job(const Member& member) {
  const std::optional<script::Action> action = node_.players->finish(&member - members_.data());
  const bool commits = action == script::Action::kCommit;
  // An operation that has no script may be waiting for the ledger.
  if (commits || action == script::Action::kReport || action == script::Action::kVote)
    node_.wake_engines();
  if (commits) node_.memory.committed(node_.ledger.committed());
  wake(kAll);
}

}  // namespace lc::sim
