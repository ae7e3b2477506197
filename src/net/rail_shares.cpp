#include "net/rail_shares.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lc::net {
namespace {

using namespace std::chrono_literals;

// A timing costs a short frame each way.
constexpr Duration kTimingGap = 1ms;
// Shares are set when every rail has had so many timings, or fewer that took this long.
constexpr uint32_t kTimingsToJudge = 8;
constexpr Duration kDelaysToJudge = 100ms;
// Equal links differ by this much in the mean of so few, and should keep equal shares.
constexpr double kUsualRatio = 1.5;
constexpr Duration kUsualScatter = 300us;
constexpr double kRise = 1.1;
constexpr double kLeastShare = 0.15;

constexpr Duration kLeastOverdue = 100ms;
constexpr int kOverdueRatio = 4;

constexpr Duration kTrainPeriod = 500ms;
constexpr Duration kTrainLeeway = 2ms;
// A rail may pass its trains and fail its bodies. If it is shunned again this soon, it rests
// longer.
constexpr Duration kRelapse = 5s;
constexpr Duration kLongestRest = 32s;

}  // namespace

RailShares::RailShares(const Rails& rails, JobRank peer) {
  for (const Rail rail : rails.own()) {
    if (!rails.reaches(peer, rail)) continue;
    in_use_.push_back(rail);
    paths_[rail].share = 1;
  }
}

Rail RailShares::stand_in_for(Rail home) const {
  while (!uses(home)) home = (home + 1) % kMaxRails;
  return home;
}

Rail RailShares::choose(uint64_t bytes, RailLeads& of_node) {
  const auto size = static_cast<double>(bytes);
  const Rail chosen = std::ranges::min(in_use_, {}, [&](Rail rail) {
    return paths_[rail].lead + size / paths_[rail].share + of_node[rail];
  });
  paths_[chosen].lead += size / paths_[chosen].share;
  of_node[chosen] += size;
  double least = paths_[chosen].lead;
  double least_of_node = of_node[chosen];
  for (const Rail rail : in_use_) {
    least = std::min(least, paths_[rail].lead);
    least_of_node = std::min(least_of_node, of_node[rail]);
  }
  for (const Rail rail : in_use_) {
    paths_[rail].lead -= least;
    // Bounded, or it would override the shares.
    of_node[rail] = std::min(of_node[rail] - least_of_node, 2 * size);
  }
  return chosen;
}

bool RailShares::begin_timing(Rail rail, Time now) {
  Path& path = paths_[rail];
  if (path.timed_since != kNever || now < path.next_timing) return false;
  path.timed_since = now;
  path.next_timing = now + kTimingGap;
  return true;
}

void RailShares::end_timing(Rail rail, Time now) {
  Path& path = paths_[rail];
  if (path.timed_since == kNever) return;
  path.new_delays += now - std::exchange(path.timed_since, kNever);
  ++path.timings;
  const auto can_be_judged = [&](Rail each) {
    return paths_[each].timings >= kTimingsToJudge || paths_[each].new_delays >= kDelaysToJudge;
  };
  if (std::ranges::all_of(in_use_, can_be_judged)) set_shares(now);
}

void RailShares::set_shares(Time now) {
  Duration best = Duration::max();
  for (const Rail rail : in_use_) {
    Path& path = paths_[rail];
    path.delay = std::exchange(path.new_delays, {}) / std::exchange(path.timings, 0);
    best = std::min(best, path.delay);
  }
  for (const Rail rail : in_use_) {
    Path& path = paths_[rail];
    const double excess = path.delay / (kUsualRatio * best + kUsualScatter);
    path.share = std::min(1.0, path.share * (excess > 1 ? 1 / std::sqrt(excess) : kRise));
  }
  scale_shares();
  for (Rail rail = 0; rail < kMaxRails; ++rail) {
    if (paths_[rail].share < kLeastShare) shun(rail, now);
  }
}

void RailShares::scale_shares() {
  const double largest = std::ranges::max(paths_, {}, &Path::share).share;
  for (Path& path : paths_) path.share /= largest;
}

// Only beside a rail that is doing better: all of them may be congested.
bool RailShares::is_overdue(Rail rail, Time time) const {
  const auto age = [&](Rail of) { return time - std::min(time, paths_[of].timed_since); };
  return std::ranges::any_of(in_use_, [&](Rail other) {
    return age(rail) >
           kLeastOverdue + kOverdueRatio * std::max(age(other), paths_[other].latest_delay());
  });
}

bool RailShares::is_any_overdue(Time time) const {
  return std::ranges::any_of(in_use_, [&](Rail rail) { return is_overdue(rail, time); });
}

// A peer that resumes answers its pings before it has read the bodies, so a late pong says nothing.
void RailShares::handle_pong(Time pinged_at, Time now) {
  if (now - pinged_at > kLeastOverdue) return;
  for (Rail rail = 0; rail < kMaxRails; ++rail) {
    if (is_overdue(rail, pinged_at)) shun(rail, now);
  }
}

void RailShares::handle_move(Rail home, Rail from, Rail to, Time now) {
  const Rail wanted = stand_in_for(home);
  if (to != home && from != wanted) return;
  admit(to, now);
  if (to != home) shun(from, now);
}

void RailShares::shun(Rail rail, Time now) {
  if (!uses(rail) || in_use_.size() == 1) return;
  std::erase(in_use_, rail);
  Path& path = paths_[rail];
  const Duration rest =
      now - path.admitted_at < kRelapse ? std::min(2 * path.rest, kLongestRest) : kTrainPeriod;
  path = {.next_train = now + rest, .rest = rest};
  scale_shares();
}

void RailShares::admit(Rail rail, Time now) {
  if (uses(rail)) return;
  in_use_.push_back(rail);
  paths_[rail] = {.share = 1, .admitted_at = now, .rest = paths_[rail].rest};
}

std::optional<Rail> RailShares::begin_train(Time now) {
  const auto due = std::ranges::min_element(paths_, {}, &Path::next_train);
  if (now < due->next_train) return std::nullopt;
  due->next_train = now + kTrainPeriod;
  due->train_sent_at = now;
  due->returned = 0;
  return due - paths_.begin();
}

// The rail is of use if it carries a piece in the time that one takes where they go now.
void RailShares::handle_returned(Rail rail, Time sent_at, Time now) {
  Path& path = paths_[rail];
  const Duration limit = paths_[stand_in_for(rail)].latest_delay() + kTrainLeeway;
  if (sent_at == path.train_sent_at && now - sent_at <= limit && ++path.returned == kTrainPackets)
    admit(rail, now);
}

}  // namespace lc::net
