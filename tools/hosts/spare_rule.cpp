#include "hosts/spare_rule.hpp"

#include <algorithm>

#include "bootstrap/lineup.hpp"
#include "bootstrap/rejoin_rendezvous.hpp"

namespace lc::hosts {
namespace {

using bootstrap::Reach;

// Returns for how long `holds` has been true.
Duration lasted(Time& since, bool holds, Time now) {
  since = holds ? std::min(since, now) : kNever;
  return holds ? now - since : Duration(0);
}

}  // namespace

SpareRule::SpareRule(const std::vector<uint32_t>& ranks, Duration timeout)
    : period_(bootstrap::presence_period(ranks.size())),
      longest_(2 * (timeout + 2 * period_)),
      vacancy_(bootstrap::shortest_vacancy(ranks.size())) {
  for (const uint32_t count : ranks) {
    nodes_.push_back({static_cast<JobRank>(job_ranks_), count});
    job_ranks_ += count;
  }
}

void SpareRule::handle(uint32_t node, launch::Rejoining report, Time now) {
  nodes_[node].report = std::move(report);
  nodes_[node].reported_at = now;
  if (node == 0) node_0_is_new_ = false;
}

void SpareRule::handle_formed(uint32_t node, Time now) {
  nodes_[node].reported_at = kLongAgo;
  nodes_[node].formed_at = now;
  node_0_is_new_ = false;
}

void SpareRule::forget_all() {
  for (Node& node : nodes_) node.reported_at = kLongAgo;
  nodes_[0].vacant_since = alone_away_since_ = kNever;  // Reports of the old one may yet come.
  node_0_is_new_ = true;
}

std::vector<uint32_t> SpareRule::poll_needy(std::span<const Sign> signs, Time now) {
  std::vector<uint32_t> needy;
  if (node_0_is_lost(signs[0], now)) needy.push_back(0);
  std::vector<uint32_t> merely_away;
  for (uint32_t number = 1; number < nodes_.size(); ++number) {
    Node& node = nodes_[number];
    // A new node 0 reports nothing until a launcher has come for every place.
    const bool is_missed =
        is_fresh(node, now) ? node.report.host != Reach::kMet : signs[number] != Sign::kRuns;
    const bool vacant = node_0_is_new_ ? is_missed : is_vacant(number, now);
    // A launcher whose ranks are busy needs up to that long to look in.
    const bool stays_away = lasted(node.vacant_since, vacant, now) >= vacancy_;
    if (!vacant || signs[number] == Sign::kFinished) continue;
    const bool seems_lost = signs[number] == Sign::kUnheard && is_blamed(node, now);
    if (signs[number] == Sign::kFailed || seems_lost) {
      needy.push_back(number);
    } else if (stays_away || is_blamed(node, now)) {
      merely_away.push_back(number);
    }
  }
  needy.insert(needy.end(), merely_away.begin(), merely_away.end());
  return needy;
}

// Node 0's last report of one rejoin can reach us after the news that the place has been filled.
bool SpareRule::is_vacant(uint32_t node, Time now) const {
  return is_fresh(nodes_[0], now) && now - nodes_[node].formed_at >= 8 * period_ &&
         std::ranges::binary_search(nodes_[0].report.vacant, node);
}

bool SpareRule::is_fresh(const Node& node, Time now) const {
  return now - node.reported_at < 4 * period_;
}

bool SpareRule::is_blamed(const Node& node, Time now) const {
  return std::ranges::any_of(nodes_, [&](const Node& witness) {
    const auto from = [&](JobRank rank) {
      return std::ranges::lower_bound(witness.report.blamed, rank);
    };
    return is_fresh(witness, now) &&
           from(node.first_rank + node.ranks) - from(node.first_rank) == node.ranks;
  });
}

// The rows of "When a machine loses its place" in docs/failures.md, in turn.
bool SpareRule::node_0_is_lost(Sign sign, Time now) {
  uint64_t ranks_without_it = 0;
  bool in_a_hurry = false;
  size_t find_it_silent = 0;
  bool its_kernel_answers = false;
  bootstrap::Stock left;
  for (const Node& node : std::span(nodes_).subspan(1)) {
    if (now - node.reported_at >= longest_ || node.report.host == Reach::kMet) continue;
    ranks_without_it += node.ranks;
    in_a_hurry |= node.report.in_a_hurry;
    its_kernel_answers |= node.report.host == Reach::kKernelAnswers;
    if (!is_fresh(node, now) || node.report.host != Reach::kSilent) continue;
    ++find_it_silent;
    left.add(node.report.stock);
  }
  // Without a majority, the others could not go on with a new node 0 either.
  const bool is_away = bootstrap::is_majority(ranks_without_it, job_ranks_, false);
  const Duration away = lasted(nodes_[0].vacant_since, is_away, now);
  const Duration alone = lasted(alone_away_since_, find_it_silent + 1 == nodes_.size(), now);
  if (!is_away || sign == Sign::kFinished) return false;
  if (sign == Sign::kRuns && its_kernel_answers) return false;
  if (sign == Sign::kFailed) return true;
  if (away >= vacancy_ && in_a_hurry) return true;
  return alone >= vacancy_ && is_blamed(nodes_[0], now) && left.ranks_without_state == 0 &&
         bootstrap::keeps_checkpoints(left, 1);
}

}  // namespace lc::hosts
