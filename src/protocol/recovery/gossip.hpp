#pragma once

// Decides when a node's representative sends its RecoveryState, and to which ranks. Each link gets
// a change soon after it is learned, and again now and then in case it was lost. The ballot is news
// only between seats. Other nodes relay it with whatever else they send.
//
// Only a few links are told at once, those that have waited longest. So a node sends its links at
// most 2,000 changes and 200 repeats in a second, however many they are. One that is short of a
// core sends fewer, and reads in between, so that each of its datagrams carries more news. Only
// on a slow network, where each hop counts against the deadline, does a change go to all at once.
//
// Under a Backlog the node rests after sending, so that only a few of its datagrams wait at a time,
// and it appeals to the seats one by one.
//
// A link that stops answering is sent to only rarely, because a paused process must have room left
// in its socket's buffer for the verdict. Its ranks are then tried in turn, since any one of them
// can answer.

#include "protocol/recovery/backlog.hpp"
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
  void note_lag(Duration lag, Time now) { backlog_.note(lag, now); }
  Duration backlog(Time now) const { return backlog_.at(now); }
  // `rank` runs but has not joined, or has left, so each of the node's others must be asked.
  void declined(Rank rank);
  // The rank of each linked node that is most likely to answer.
  std::vector<Rank> contacts() const;

  // For every change of the RecoveryState.
  void note_change(const RecoveryState& known);
  void tell_all_again();

  // Adds the ranks that are due to be told. A node that is `isolated` goes beyond its links, to the
  // committee. Returns when to ask again.
  Time collect_due(bool isolated, Time now, std::vector<Rank>& due);
  // Adds a few of the absent nodes whose links are all absent too, since gossip cannot reach those.
  void collect_stranded(const RankSet& present, Time now, std::vector<Rank>& due);

 private:
  struct Link {
    NodeId node;
    uint32_t turn;  // Counts through the node's ranks.
    bool joins_seats;
    std::optional<Rank> contact;
    std::optional<Time> sent_at;
    bool has_news = true;
    uint32_t unanswered = 0;
    bool declined = false;
  };

  int link_count() const { return static_cast<int>(links_.size()); }
  Time due_at(const Link& link) const;
  Time rested_at(Time now) const;
  void address_due(bool isolated, Time now, std::vector<Rank>& due);
  int address_links(bool with_news, int most, Time now, std::vector<Rank>& due);
  void address(Link& link, Time now, std::vector<Rank>& due) const;
  Link* find(NodeId node);
  int address_committee(bool isolated, Time now, std::vector<Rank>& due);

  const Membership& member_;
  const Timing& timing_;
  std::vector<Link> links_;
  std::vector<Link> far_seats_;   // The committee nodes that are not linked to this one.
  RecoveryState besides_ballot_;  // As of the last change.
  Backlog backlog_;
  Time sent_at_{0};  // When it last addressed any nodes,
  int sent_to_ = 0;  // and how many.
  Time news_due_at_{0};
  Time repeats_due_at_{0};
  Time committee_due_at_{0};
  uint32_t committee_turn_;
  Time stranded_due_at_{0};
  uint32_t stranded_turn_;
};

}  // namespace lc::protocol::recovery
