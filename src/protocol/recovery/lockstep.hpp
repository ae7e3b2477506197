#pragma once

// The inquiry of a large communicator (see quarantine.hpp), in which no node can ask all others.
//
// Each node's first rank counts *steps*, and tells its neighbours, which are the nodes at distances
// 1, 2, 4, ... It takes the next step only while its node is not frozen, and once all neighbours
// have come as far as it has. So nodes that are d hops apart differ by d steps at most. If no two
// are over D hops apart, then in the time that one takes 2 D + 1 steps, every other must take one
// too, and so was not frozen at the start. models/lockstep.pml checks that. One goal serves all who
// inquire.

#include "protocol/recovery/courier.hpp"
#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

class Lockstep {
 public:
  // For a rank of this node, which needs word from after `since`. The result goes on the board.
  void begin(const Membership& member, Time since, Time real_now);
  void handle(const Membership& member, Rank from, const Step& step);
  // Returns when to call it again.
  Time advance(const Membership& member, const Timing& timing, Courier& courier, Time now);

 private:
  struct Neighbour {
    Rank rank;
    uint64_t steps = 0;
    bool needs_news = false;
    uint32_t unanswered = 0;
    Time sent_at = -kNever / 2;
  };

  void find_neighbours(const Membership& member);
  void announce();

  std::vector<Neighbour> neighbours_;
  uint64_t steps_ = 0;
  uint64_t goal_ = 0;
  Time began_at_ = -kNever / 2;  // A real time.
  std::optional<uint64_t> clear_at_step_;
};

}  // namespace lc::protocol::recovery
