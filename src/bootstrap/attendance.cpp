#include "bootstrap/attendance.hpp"

#include <algorithm>

namespace lc::bootstrap {
namespace {

uint32_t job_ranks_of(const Selection& selection) {
  uint32_t ranks = 0;
  for (const Presence* launcher : selection.chosen) {
    if (launcher != nullptr) ranks = std::max(ranks, launcher->job_ranks);
  }
  return ranks;
}

}  // namespace

bool is_in_a_hurry(const Selection& selection) {
  return std::ranges::any_of(selection.chosen, [](const Presence* launcher) {
    return launcher != nullptr && launcher->in_a_hurry != 0 && launcher->generation > 0;
  });
}

// One that has missed the success of a try may bring the verdict from before that.
RankBits blamed_ranks(const Selection& selection, uint64_t generation) {
  RankBits blamed(job_ranks_of(selection), false);
  for (const Presence* launcher : selection.chosen) {
    if (launcher == nullptr || launcher->generation < generation) continue;
    for (const JobRank rank : launcher->blamed) blamed.set(rank, true);
  }
  return blamed;
}

bool blames_all_of(const Selection& selection, const Join& member, uint64_t generation) {
  JobRank first = 0;
  for (const Presence* before : std::span(selection.chosen).first(member.member)) {
    if (before == nullptr) return false;  // Then nothing is decided yet.
    first += before->join.ranks;
  }
  return std::ranges::any_of(selection.chosen, [&](const Presence* each) {
    if (each == nullptr || each->generation < generation) return false;
    const auto from = [&](JobRank rank) { return std::ranges::lower_bound(each->blamed, rank); };
    return from(first + member.ranks) - from(first) == member.ranks;
  });
}

Losses losses_in(std::span<const Presence* const> chosen) {
  Losses losses;
  for (const Presence* launcher : chosen) {
    const bool is_old = launcher != nullptr && launcher->generation > 0;
    if (is_old) losses.left.add(launcher->stock);
    if (is_old && launcher->stock.ranks_without_state == 0) continue;
    ++losses.machines;
    const uint32_t nodes = launcher == nullptr ? 1 : launcher->join.nodes;
    losses.nodes += is_old ? std::min(nodes, launcher->stock.ranks_without_state) : nodes;
  }
  return losses;
}

bool can_do_without(std::span<const Presence* const> chosen, uint32_t machines) {
  const Losses losses = losses_in(chosen);
  return (chosen.size() > 1 ? losses.machines : losses.left.ranks_without_state) <= machines &&
         keeps_checkpoints(losses.left, losses.nodes);
}

Attendance take_attendance(const Selection& selection, uint64_t generation) {
  Attendance attendance{.missing = RankBits(job_ranks_of(selection), true),
                        .from_host = 1,
                        .grants = selection.grants,
                        .blamed = blamed_ranks(selection, generation),
                        .in_a_hurry = is_in_a_hurry(selection),
                        .can_do_without = can_do_without(selection.chosen, 1)};
  for (const Presence* launcher : selection.chosen) {
    if (launcher == nullptr) continue;
    for (const JobRank rank : launcher->waiting) attendance.missing.set(rank, false);
  }
  return attendance;
}

}  // namespace lc::bootstrap
