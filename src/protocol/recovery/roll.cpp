#include "protocol/recovery/roll.hpp"

#include <utility>

namespace lc::protocol::recovery {

namespace {

// A roll of so many nodes takes about one packet, however scattered.
constexpr uint32_t kMostNodesWithoutExcerpts = 1024;
constexpr size_t kExcerptRuns = 3;
constexpr int kGapsOfPatience = 3;
// This leaves room for the ranks that a rank answers for, which it would otherwise add for ever.
constexpr size_t kRunsAfterACut = 8192;

}  // namespace

void cut_to_fit(RankSet& roll, uint32_t place) {
  if (!roll.can_be_encoded()) roll = roll.around(place, kRunsAfterACut);
}

// Later answers may have joined some of the runs that a cut left, hence the half.
bool may_be_cut(const RankSet& roll, const Layout& layout) {
  return layout.rank_count() > 8 * RankSet::kMostBytes && roll.run_count() > kRunsAfterACut / 2;
}

Excerpt::Excerpt(Rank self, const Layout& layout, Duration gossip_gap)
    : place_(place_of(self, layout)), patience_(kGapsOfPatience * gossip_gap) {
  if (layout.node_count() > kMostNodesWithoutExcerpts) runs_.emplace();
}

bool Excerpt::follow(const RankSet& roll, Time now) {
  if (!runs_ || roll.run_count() == 0) return false;
  if (RankSet nearest = roll.around(place_, kExcerptRuns); nearest != *runs_) {
    runs_ = std::move(nearest);
    changed_at_ = now;
  }
  if (now - changed_at_ < patience_) return false;
  runs_.reset();
  return true;
}

}  // namespace lc::protocol::recovery
