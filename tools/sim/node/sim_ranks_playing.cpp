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
    if (member.activity != Activity::kNone || member.asleep || is_held(member) || &member == spared)
      continue;
    if (const auto job = node_.players->start_row(&member - members_.data()))
      start_job(member, *job);
  }
}

void SimRanks::start_job(Member& member, const SimPlayers::Job& job) {
  member.delay += job.overhead;
  start(member, Activity::kPlay, job.stage, job.effort, 0);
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
