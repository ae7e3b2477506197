#pragma once

// The ranks of one node. Each computes, posts the step's operations, and waits for them. A waiting
// rank finishes or posts an operation of its own if it can, and otherwise does some work for the
// node (engine/rules.hpp). If it finds none for long, it sleeps until it is woken.
//
// With local completion a rank computes as soon as it has been *delivered* the step's results, and
// finishes its operations afterwards.

#include "engine/rules.hpp"
#include "engine/staging_order.hpp"
#include "sim/host/contention.hpp"
#include "sim/node/sim_memory.hpp"
#include "sim/scripts/sim_players.hpp"

namespace lc::sim {

class Node;
class SimEngine;

class SimRanks {
 public:
  static constexpr uint32_t kAll = UINT32_MAX;

  SimRanks(World& world, Node& node);

  void start();
  void prefetch() const {
    for (const Member& member : members_) lc::prefetch(&member, kCacheLineBytes);
  }
  // Puts waiting ranks to work, as far as there are cores.
  void dispatch();
  // The engine takes the core of a rank that is using it.
  void interrupt(Duration time);

  // Those that have been idle for too long are asleep from now on.
  void note_sleepers() {
    if (world_.now() > next_sleep_ && looked_) put_to_sleep();
  }
  void wake(uint32_t count);
  // The ranks that are waiting, and have not gone to sleep.
  uint32_t awake() const;
  bool any_sleeps() const { return asleep_ > 0; }

  // Whether an engine's rank is there to take its turns. Its number is the local index.
  bool drives(uint32_t number) const {
    const Member& host = members_[number];
    return host.may_drive && host.activity == Activity::kNone && host.waiting && !host.asleep &&
           host.until <= world_.now();
  }
  void note_driver_progress(uint32_t number);
  // It has ended a turn, and may do other work before the next.
  void release_driver(uint32_t number);

  std::vector<Rank> absent_from(Seq seq) const;

  // Until `end`, which may be never. A fold or task that the rank has claimed waits for it.
  void suspend(Rank rank, Time end);
  // The rank's watchdog has an outcome. The rank takes the results that this allows, and stops.
  void fail(Rank rank, const protocol::Outcome& outcome);

 private:
  enum class Activity : uint8_t {
    kGone,
    kSuspended,
    kNone,
    kCompute,
    kPost,
    kCopyIn,
    kWork,
    kPlay,
    kCopyOut,
    kDeliver,
    kReturn
  };

  struct Member {
    Rank rank;
    Activity activity = Activity::kNone;
    bool holds_core = false;
    bool waiting = false;  // For a call to end, rather than making one or computing.
    bool asleep = false;
    bool may_drive = false;  // Its engine, in its latest wait.
    bool driving = false;    // It is renewing the lease.
    Time since{0};
    Time until{0};      // The end of its activity, of the last one, or of its waking.
    Duration delay{0};  // Before its next activity, by contention.
    Time woken{0};
    Time last_entered{0};
    Seq posted = 0;
    Seq delivered = 0;
    Seq finished = 0;
    Seq prepared = 0;     // With a vector in parts: the latest operation for which it has worked,
    Seq used = 0;         // and the latest whose result it has worked on.
    uint32_t ticket = 0;  // In the last operation posted...
    engine::StagingOrder staging;  // ...whose input may not be in shared memory yet.
    uint32_t copying_in = 0;       // A piece.
    Seq direct_folds_resume = 0;
    uint32_t copied_out = 0;  // Pieces of the first operation not delivered.
    std::optional<Work> work;
    Use use = Use::kCalls;  // Of its job.
  };

  bool completes_locally() const;
  bool has_output(const Member& member) const;
  void start_delivery(Member& member, Activity activity);
  void put_to_sleep();
  void note_idle(Member& member);
  void set_waiting(Member& member, bool waiting);
  uint64_t bytes_in_flight(const Member& member) const;
  std::span<const Member> hosts() const { return std::span(members_).first(world_.engines); }
  SimEngine* engine_of(const Member& member) const;
  bool engine_carries_pieces(const Member& member) const;
  void decide_who_drives(Member& member);
  void set_driving(Member& member, bool driving);
  void stop_waiting(Member& member);
  void wait_unless_calling(Member& member);
  bool is_held(const Member& member) const;
  bool is_spared(const Member& member) const;
  bool may_post(const Member& member) const;
  void start_own(Member& member);
  void start_copy_out(Member& member);
  Effort copy_of(const SimOp& op_state, uint32_t pieces) const;
  Effort halo_copy() const;
  Effort halo_sealing() const;
  Duration bookkeeping(Activity activity) const;
  void start_work(Member& member, Work work);
  void start_compute(Member& member);
  bool has_part_work(const Member& member) const;
  Seq part_to_use(const Member& member) const;
  void start_part_work(Member& member);
  void compute_for(Member& member, Duration time);
  void start(Member& member, Activity activity, Stage stage, Effort effort, int handoffs);
  bool offer(void (SimRanks::*starter)(Member&));
  void offer(engine::WorkKind work_kind);
  Member* find_worker(engine::WorkKind work_kind);
  void offer_work(engine::WorkKind work_kind, std::optional<Work> (SimMemory::*claim)());
  void offer_domain_sums();
  void start_domain_sum(Member& member);
  void queue_for(Member& member, Contention::Word word, uint32_t number, uint32_t updates);
  void queue_for_claim(Member& member, const Work& work);
  void queue_to_post(Member& member, bool halo);
  void queue_to_return(Member& member);
  void set_alarm();

  const Member* poster() const;
  bool stages_for_script(const Member& member) const;
  bool start_script_staging(Member& member);
  void offer_writes();
  void offer_rows();
  void start_job(Member& member, const SimPlayers::Job& job);
  void finish_job(const Member& member);

  void leave_core(Member& member);
  void stop(Member& member);
  void record(const Member& member);
  void time_phases(const Member& member);
  void start_staging(Member& member);
  void publish_staging(const Member& member);
  void on_done(uint32_t index);
  void end_activity(Member& member, Activity activity);
  void post(Member& member);
  void deliver(Member& member);
  void finish(Member& member);
  void on_alarm(uint32_t);

  World& world_;
  Node& node_;
  Contention contention_;
  std::vector<Member> members_;
  uint32_t idle_ = 0;
  uint32_t waiting_ = 0;
  uint32_t asleep_ = 0;  // Of those.
  Time all_woken_{0};
  bool looked_ = true;        // The idle ranks have had a core on which to look for work.
  Time next_sleep_ = kNever;  // Or earlier.
  // Whether an idle rank may have something of its own to do.
  bool own_due_ = false;
  bool copies_due_ = false;
  const Member* between_turns_ = nullptr;  // A driver whose last turn had something to do.
  Time alarm_ = kNever;
};

}  // namespace lc::sim
