#pragma once

// The *roll* is the set of ranks that have answered the roll call. It lists each by its *place*,
// which counts the ranks node by node, so a stretch of the ring is one run however ranks are dealt.
//
// A finished roll has a run for each stretch of survivors. But halfway, gossip has brought a node
// the answers of scattered others, and the roll takes a bit for every rank. So in a large job, a
// node first passes on an *excerpt*: the few runs nearest to itself. That costs no round, because
// the excerpts of its links, at distances 1, 2, 4, ..., join into a stretch four times as long as
// each. Once its excerpt has stopped changing, the gaps in it are real or the network is slow, and
// from then on it passes on the whole roll. See journal/a-million-ranks.md.

#include "protocol/core/layout.hpp"
#include "protocol/recovery/rank_set.hpp"

namespace lc::protocol::recovery {

inline uint32_t place_of(Rank rank, const Layout& layout) {
  return layout.ranks_in({0, layout.node_of(rank)}) + layout.local_index(rank);
}

inline bool lacks_node(const RankSet& roll, NodeId node, const Layout& layout) {
  return !roll.contains_any(layout.ranks_in({0, node}), layout.ranks_in({0, node + 1}));
}

// If the roll would not fit a datagram, forgets the answers that are farthest from `place`.
void cut_to_fit(RankSet& roll, uint32_t place);
// Whether ranks that have answered may be missing for that reason. Such a roll blames nobody.
bool may_be_cut(const RankSet& roll, const Layout& layout);

class Excerpt {
 public:
  // `gossip_gap` is how often links are told of changes.
  Excerpt(Rank self, const Layout& layout, Duration gossip_gap);

  // Returns true once, when the time has come for the whole roll.
  bool follow(const RankSet& roll, Time now);
  // What to pass on in the roll's place, if not all of it.
  const std::optional<RankSet>& runs() const { return runs_; }

 private:
  uint32_t place_;
  Duration patience_;
  std::optional<RankSet> runs_;
  Time changed_at_{};
};

}  // namespace lc::protocol::recovery
