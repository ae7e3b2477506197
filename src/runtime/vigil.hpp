#pragma once

// One process's watch over one communicator, and the outcome that it brings.
//
// After a failure, a survivor may call lc_comm_shrink minutes later than another. The early ones
// need it meanwhile, to watch its neighbours and to make up a quorum, or a second loss would go
// unnoticed or could not be agreed on. So the vigil over the *successor* begins as soon as anybody
// asks about it, without the program, and the shrink takes it over.

#include "runtime/group.hpp"
#include "runtime/process.hpp"

namespace lc::runtime {

class Vigil {
 public:
  Vigil(Process& process, std::shared_ptr<const Group> group)
      : process_(process), group_(std::move(group)) {}
  Vigil(const Vigil&) = delete;
  // Withdraws from a successor that was not taken.
  ~Vigil();

  // Unless it has begun already. `starting` is for the job's first communicator.
  void begin(bool starting);

  const std::shared_ptr<const Group>& group() const { return group_; }
  // Null until it is known.
  const protocol::Outcome* outcome() const { return outcome_known_ ? &outcome_ : nullptr; }
  // Whether an agreed verdict lets this rank go on.
  bool has_successor() const;
  // Returns null the second time.
  std::shared_ptr<Vigil> take_successor();

 private:
  Watchdog::Subject subject(bool starting);
  std::optional<Watchdog::Subject> summon_successor();
  void make_successor();

  Process& process_;
  std::shared_ptr<const Group> group_;

  // Written once, by the watchdog.
  protocol::Outcome outcome_;
  std::atomic<bool> outcome_known_ = false;

  std::mutex mutex_;
  std::shared_ptr<Vigil> successor_;
  bool successor_taken_ = false;
};

}  // namespace lc::runtime
