#pragma once

// Decides when a node's representative sends its RecoveryState, and to which ranks. Each link gets
// a change soon after it is learned, and again periodically in case it was lost. The intervals grow
// with the number of links, which bounds the datagrams that a node sends and receives in a second.
//
// A link that stops answering is sent to only rarely, because a paused process must have room left
// in its socket's buffer for the verdict. Its ranks are then tried in turn, since any one of them
// can answer.

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class Gossip {
 public:
  Gossip(const Membership& member, const Timing& timing);

  // Between two changes that go to one link.
  Duration gap() const { return timing_.gossip_gap(link_count()); }
  bool is_linked(NodeId node) const;
  // Gossip came from `rank`. If it was unasked, that rank is its node's representative.
  void heard(Rank rank, bool unasked);
  // `rank` runs but has not joined, or has left, so each of the node's others must be asked.
  void declined(Rank rank);
  // The rank of each linked node that is most likely to answer.
  std::vector<Rank> contacts() const;

  // Adds the ranks that are due to be told. `version` rises with every change of the RecoveryState.
  // A node that is `isolated` goes beyond its links, to the committee. Returns when to ask again.
  Time collect_due(uint64_t version, bool isolated, Time now, std::vector<Rank>& due);
  // Adds a few of the absent nodes whose links are all absent too, since gossip cannot reach those.
  void collect_stranded(const RankSet& present, Time now, std::vector<Rank>& due);

 private:
  struct Link {
    NodeId node;
    uint32_t turn;  // Counts through the node's ranks.
    std::optional<Rank> contact;
    std::optional<Time> sent_at;
    uint64_t sent_version = 0;
    uint32_t unanswered = 0;
    bool declined = false;
  };

  int link_count() const { return static_cast<int>(links_.size()); }
  Time due_at(const Link& link, uint64_t version) const;
  void address(Link& link, Time now, std::vector<Rank>& due) const;
  Link* find(NodeId node);
  void address_committee(bool isolated, Time now, std::vector<Rank>& due);

  const Membership& member_;
  const Timing& timing_;
  std::vector<Link> links_;
  std::vector<Link> far_seats_;  // The committee nodes that are not linked to this one.
  Time committee_due_at_{0};
  uint32_t committee_turn_;
  Time stranded_due_at_{0};
  uint32_t stranded_turn_;
};

}  // namespace lc::protocol::recovery
