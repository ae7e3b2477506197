#pragma once

// When a node declines its share (shares.hpp), and what it knows of the others that have.
//
// Each commit tells a node the mean turnaround (pace.hpp) of all nodes in that operation, to
// compare with its own. That takes no extra message, and shows nothing if all are equally slow.
//
// Backpressure from one slow link can hold up a whole row. So if the row is slow, only its slowest
// node declines, as a trial. If the row stays slow, it is slow itself and nobody in it can help.
//
// A node that is slow (slowness.hpp) declines by a *lease*: a promise that covers a run of
// allreduces which it has not entered yet. It tells the nodes that would send it pieces, and does
// not wait for them. It renews the lease for as long as it is seen to be slow, and has its share
// back when the lease runs out. A link that is only a little slow keeps up once it is relieved, so
// the end of a lease is also a trial, and the next lease is longer if that fails.
//
// Leases are counted in *eligible* operations, so that small ones in between do not use them up.

#include <vector>

#include "protocol/schedule/schedule.hpp"
#include "protocol/schedule/slowness.hpp"

namespace lc::protocol {

class Relief {
 public:
  explicit Relief(NodeId self) : self_(self) {}

  // Whether its share can be declined. With fewer pieces, the time goes on hops rather than bytes.
  static bool is_eligible(Algorithm algorithm, const OpContext& context);

  // For each eligible operation, in order. Tells its schedule who has declined, and returns its
  // number.
  uint64_t handle_entry(Schedule& schedule);
  void handle_lease(NodeId from, Lease lease);
  void handle_commit(OpContext& context, uint64_t number, const Pace& pace, Observation::Mean all,
                     Duration round_trip);
  // Declines so many operations after the last that was entered, whatever has been measured.
  void decline(OpContext& context, uint64_t operations);

  // For this node's report on that operation.
  Observation::Relieved describe(const Pace& pace, Seq seq) const;

 private:
  struct Declined {
    NodeId node;
    Lease lease;
  };

  void renew(OpContext& context, uint64_t number);

  NodeId self_;
  uint64_t entered_ = 0;
  Lease own_{};
  std::vector<Declined> others_;
  SlownessTest test_;
  uint64_t slow_since_ = 0;     // The start of this run of leases, with the trials between them.
  uint64_t resting_until_ = 0;  // Up to this operation it does not decline.
  uint32_t slowdown_permille_ = 0;  // In the latest operation, if it was slow.
  Observation::Relieved found_;     // When it was last found slow.
};

}  // namespace lc::protocol
