#pragma once

// The ranks of one node. Each computes, posts the step's operations, and waits for them. As in
// runtime::Communicator, a waiting rank takes the first there is of: finishing or posting an
// operation of its own; a job; a final fold; copying a piece of its result out; an early fold.
//
// With local completion a rank computes as soon as it has been *delivered* the step's results, and
// finishes its operations afterwards. Its compute is then a fixed amount of work, on any machine.

#include "sim/workbench.hpp"

namespace lc::sim {

class Node;

class Crew {
 public:
  Crew(World& world, Node& node);

  void start();
  // Puts waiting ranks to work, as far as there are cores.
  void dispatch();
  // The engine takes the core of a rank that is using it.
  void interrupt(Duration time);
  // Whether a rank is waiting, and has not gone to sleep.
  bool any_awake() const;
  std::vector<Rank> absent_from(Seq seq) const;

  // Until `end`, which may be never. A fold or job that the rank has claimed waits for it.
  void suspend(Rank rank, Time end);
  // The rank's watchdog has an outcome. The rank takes the results that this allows, and stops.
  void fail(Rank rank, const protocol::Outcome& outcome);

 private:
  enum class Task : uint8_t {
    kGone,
    kSuspended,
    kNone,
    kCompute,
    kPost,
    kCopyIn,
    kWork,
    kCopyOut,
    kDeliver,
    kReturn
  };

  struct Member {
    Rank rank;
    Task task = Task::kNone;
    bool holds_core = false;
    Time since{0};
    Time until{0};  // The end of its task, or of the last one.
    Seq posted = 0;
    Seq delivered = 0;
    Seq finished = 0;
    Duration background_paid{0};  // Of Cores::background_time, while it computes.
    uint32_t ticket = 0;          // In the last operation posted...
    uint32_t to_copy_in = 0;      // ...of which so many pieces are not in shared memory yet.
    uint32_t copied_out = 0;      // Pieces of the first operation not delivered.
    std::optional<Work> work;
  };

  bool copies(const Site& site) const;
  bool copies_in(const Site& site) const;
  bool completes_locally() const;
  bool has_output(const Member& member) const;
  Effort delivery(const Member& member) const;
  bool may_post(const Member& member) const;
  void start_own(Member& member);
  void start_copy_out(Member& member);
  Effort copy_of(const Site& site, uint32_t pieces) const;
  Effort halo_copy() const;
  void start_work(Member& member, Work work);
  void start_compute(Member& member);
  void start(Member& member, Task task, Stage stage, Effort effort, int handoffs);
  bool offer(void (Crew::*starter)(Member&));
  void offer_work(std::optional<Work> (Workbench::*claim)());
  void set_alarm();

  void leave_core(Member& member);
  void stop(Member& member);
  void record(const Member& member);
  uint32_t next_to_copy_in(const Member& member) const;
  void on_done(uint32_t index);
  void end_task(Member& member, Task task);
  void post(Member& member);
  void deliver(Member& member);
  void finish(Member& member);
  void on_alarm(uint32_t);

  World& world_;
  Node& node_;
  std::vector<Member> members_;
  uint32_t idle_ = 0;
  // Whether an idle rank may have something of its own to do.
  bool own_due_ = false;
  bool copies_due_ = false;
  Time alarm_ = kNever;
};

}  // namespace lc::sim
