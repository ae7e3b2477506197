#include "launch/frozen_ranks.hpp"

#include <algorithm>

#include "launch/process_table.hpp"

namespace lc::launch {
namespace {

// Reports come more often in any job. After a longer gap, they are of another rejoin.
constexpr Duration kLongestGap = std::chrono::seconds(5);

}  // namespace

std::vector<pid_t> FrozenRanks::handle(const MissedRanks& missed, Time now) {
  const std::map<pid_t, Stop> before = std::exchange(stops_, {});
  const ProcessTable table;
  std::vector<pid_t> frozen;
  for (const auto& [pid, rank] : running_) {
    if (!std::ranges::binary_search(missed.ranks, rank) || !table.is_held_up_by_a_stop(pid))
      continue;
    const auto known = before.find(pid);
    const bool goes_on = known != before.end() && now - known->second.seen_at < kLongestGap;
    const Time since = goes_on ? known->second.since : now;
    if (missed.in_a_hurry && now - since >= grace_) {
      frozen.push_back(pid);
    } else {
      stops_[pid] = {since, now};
    }
  }
  return frozen;
}

}  // namespace lc::launch
