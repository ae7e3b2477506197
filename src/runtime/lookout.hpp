#pragma once

#include <deque>

#include "node/workbench.hpp"
#include "protocol/pacer.hpp"
#include "protocol/participant.hpp"
#include "runtime/arena.hpp"
#include "runtime/group.hpp"

namespace lc::runtime {

// Watches a communicator's shared memory, and tells its participant what the local ranks have done.
class Lookout {
 public:
  Lookout(const Group& group, node::Workbench& workbench, Arena& arena,
          protocol::Participant& participant)
      : group_(group), workbench_(workbench), arena_(arena), participant_(participant) {}

  // Returns whether there was news.
  bool poll(Time now, const protocol::Pacer& pacer);
  // The newest operation that the participant has been told of.
  Seq entered() const { return entered_; }

 private:
  // How much of an operation the participant knows.
  struct Watch {
    Seq seq = 0;
    uint32_t halo_entries = 0;
    bool arrived = false;
    uint32_t ahead_position = 0;
    uint32_t next_position = 0;
    std::vector<uint32_t> folding;  // Positions below the next whose final folds still run.
  };

  bool poll_halo(Time now, node::Site& site, Watch& watch);
  bool poll_arrival(Time now, node::Site& site, Watch& watch);
  bool poll_ahead(Time now, node::Site& site, Watch& watch);
  bool poll_input(Time now, node::Site& site, Watch& watch);
  bool poll_folds(Time now, node::Site& site, Watch& watch);
  bool over(const Watch& watch) const { return watch.seq <= group_.memory->ledger().committed(); }

  const Group& group_;
  node::Workbench& workbench_;
  Arena& arena_;
  protocol::Participant& participant_;
  Seq entered_ = 0;
  std::deque<Watch> watches_;
};

}  // namespace lc::runtime
