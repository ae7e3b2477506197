#pragma once

// The inquiry of a large communicator (see quarantine.hpp), in which no node can ask all others.
//
// Each node counts *steps*, and tells its neighbours, which are the nodes at distances
// 1, 2, 4, ... It takes the next step only while it is not frozen, and once all neighbours
// have come as far as it has. So nodes that are d hops apart differ by d steps at most. If no two
// are over D hops apart, then in the time that one takes 2 D + 1 steps, every other must take one
// too, and so was not frozen at the start. models/lockstep.pml checks that. One goal serves all who
// inquire.
//
// All of that is kept on the RecoveryBoard, so any rank can act for its node, and none that lacks a
// core holds it up. A neighbour is addressed at the rank that last spoke for it, or else at the
// next.

#include "protocol/recovery/courier.hpp"
#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

class Lockstep {
 public:
  // For when this rank needs word from after `since`. The result goes on the board.
  void begin(const Membership& member, Time since, Time real_now);
  void handle(const Membership& member, Rank from, const Step& step);
  // Returns how soon to call it again, if at all.
  std::optional<Duration> advance(const Membership& member, const Timing& timing, Courier& courier,
                                  Time real_now);

 private:
  using Neighbour = RecoveryBoard::Steps::Neighbour;

  void find_neighbours(const Membership& member);
  std::span<Neighbour> neighbours(const Membership& member) const {
    return std::span(member.board().steps().neighbours).first(nodes_.size());
  }
  void announce(const Membership& member) const;
  void try_step(const Membership& member) const;

  std::vector<NodeId> nodes_;  // Of the neighbours.
  bool acting_ = false;
  Time began_at_ = kLongAgo;  // A real time.
  std::optional<uint64_t> clear_at_step_;
};

}  // namespace lc::protocol::recovery
