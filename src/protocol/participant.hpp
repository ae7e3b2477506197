#pragma once

// One node's part in one communicator of several nodes: the whole fault-free protocol, without I/O.
//
// The driver tells it what the local ranks have done, for each operation in this order:
//
//   handle_entry      the first local rank has entered, at most kWindow past the commit;
//   handle_halo       for a halo exchange: each local rank's lists, as it enters;
//   handle_local      for a scheduled operation: the local ranks' sum of each piece that this node
//                     is a source of;
//   handle_arrival    all local ranks have entered, with the same call. May precede handle_local.
//
// After any handle_ method, the driver runs what poll_task offers and wakes at poll_timeout. The
// participant answers through its NodeIo, and through the ledger, from which ranks learn of
// success.
//
// On a node with several engines (stripe.hpp), each has a participant. Apart from the main one they
// have only the allreduces that are divided, with handle_start for handle_entry. They take no part
// in the agreement, and are done with an operation once they have the results of their stripe.
//
// With local completion a rank takes its output before the commit, so whatever a node sends must be
// right even if the operation fails. A rank that has been given an error may overwrite an input
// that is read in place, and the ledger freezes before any error. So a sum counts only if the
// ledger is still not frozen once it has been made.

#include <map>

#include "protocol/commit/absence_query.hpp"
#include "protocol/commit/agreement.hpp"
#include "protocol/commit/straggler_sum.hpp"
#include "protocol/plan/learner.hpp"
#include "protocol/schedule/halo_exchange.hpp"
#include "protocol/schedule/refetch.hpp"
#include "protocol/schedule/relief.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::protocol {

class Participant {
 public:
  struct Options {
    Algorithm algorithm = Algorithm::kLatecomer;
    std::optional<Duration> late_threshold;  // To force one.
    // How long an operation may wait for a rank to enter it. Zero is for ever.
    Duration deadline{0};
    Tuning tuning;
    EngineRole role;
    std::optional<Patience> patience;  // To force that.
    CommStats* stats = nullptr;        // To be kept up to date, if anybody is to read it.
    // It does not hear of every operation, so another Learner makes the plans and keeps the stats.
    bool beside_scripts = false;
  };

  Participant(const Layout& layout, NodeId self, Ledger& ledger, NodeIo& io, Options options);

  void handle_entry(Time now, Seq seq, const Operation& operation);
  // These two are for what NodeIo::start_stripes and stripe_finished have told the other side.
  void handle_start(Time now, Seq seq, const Operation& operation,
                    std::span<const NodeId> declined);
  void handle_stripes_finished(Time now, Seq seq, const StripeReport& report);
  void handle_halo(Time now, Seq seq, Rank rank, const HaloLists& lists);
  void handle_local(Time now, Seq seq, uint32_t piece, Addend addend);
  // While this holds, the driver may pass on what FoldBoard::take_ahead gives it.
  bool wants_ahead(Seq seq) const;
  void handle_ahead(Time now, Seq seq, uint32_t piece, Addend addend);
  // `partial` is the local ranks' sum, for a small operation that is not scheduled.
  void handle_arrival(Time now, Seq seq, ByteView partial, const Arrivals& arrivals = {});

  void handle_message(Time now, NodeId from, Message&& message);
  // A payload of this operation has left the node. Once for each that was given to NodeIo::send.
  void handle_sent(Time now, Seq seq);
  void handle_task_done(Time now, const ReduceTask& task, Payload output);
  void handle_timeout(Time now);
  // Others have acknowledged, voted for or committed an operation that has a script.
  void handle_ledger_moved(Time now);
  // The oldest uncommitted operation has a script, and is taking long. Its deadline and the search
  // for other calls then run as for any other. handle_arrival may follow, without a partial.
  void handle_slow_script(Time now, Seq seq, const Operation& operation, Time entered);
  // The queueing delay on this node's incoming link.
  void handle_queue_delay(Duration delay) {
    longest_queue_ = std::max(longest_queue_, delay);
    relief_.handle_queue_delay(delay);
  }
  // A frame from that node had to be sent again.
  void handle_damage(NodeId from) { damaged_ = {from, self_}; }
  // Declines this node's share in so many further allreduces, as it would by itself if it were
  // slow. Does nothing unless `seq` is under way and one such.
  void decline_share(Seq seq, uint32_t operations);

  std::optional<ReduceTask> poll_task(Priority priority);
  Time poll_timeout() const;

  Duration late_threshold() const { return learner_.late_threshold(); }

 private:
  // What each operation begins afresh. What most events need comes first.
  struct Progress {
    Time idle = kNever;
    Time stall = kNever;
    Time overdue = kNever;  // Unless the node is paused before then.
    Time next_status_query = kNever;
    Time busy_since = kNever;              // When this node began to contribute.
    std::unique_ptr<Refetcher> refetcher;  // Only once it is needed.
    uint32_t output_announced = 0;
    uint32_t status_queries = 0;
    bool arrived = false;
    bool is_scripted = false;
    std::optional<std::pair<NodeId, Call>> mismatch;  // A node that is in a different operation.
    Time deadline = kNever;                           // In NodeIo::running_time.
    Time arrival{};                                   // At the first operation of its call.
    Arrivals arrivals;
  };

  // An operation that a local rank has entered and that is not committed yet. The next one that is
  // just the same takes over its schedule or its exchange.
  struct Active : Progress {
    explicit Active(OpContext first) : context(std::move(first)) {}

    OpContext context;
    std::unique_ptr<Schedule> schedule;
    std::unique_ptr<HaloExchange> halo;
    std::unique_ptr<StragglerSum> straggler_sum;
    Bytes partial;
    Relief::Entry relief;

    bool has_all_pieces() const { return schedule->finished() && context.all_stored(); }
    bool holds_result() const;
    std::optional<ReduceTask> poll_task(Priority priority);
    // Grows whenever a local rank may have got the last of its output.
    uint32_t output_progress() const;
  };

  Active* find(Seq seq) const;
  Active& at(Seq seq) const;
  Active& add_active(Seq seq, const Operation& operation);
  std::unique_ptr<Active> make_active(Seq seq, const Operation& operation);
  Duration time_to_deadline(Time now, const Active& active);
  void note_commits(Time now);
  void start_timers(Time now, Active& active, Time entered);
  void start_schedule(Active& active);
  void stand_as_candidate(Time now, Active& active) const;
  void add_schedule(Active& active, std::span<const NodeId> declined) const;
  void deliver_early(Time now, Active& active);
  void deliver(Time now, Active& active, NodeId from, Message&& message);
  void handle_lease(NodeId from, Lease lease);
  Refetcher* refetcher_of(Active& active);
  void offer_early(Seq seq, std::optional<ByteView> small_result);
  void note_activity(Time now, Active& active) const;

  void advance_after_piece(Time now, const Active& active);
  void advance(Time now);
  void finish_stripes();
  void announce_output();
  bool acknowledge_next(Time now);
  bool commit_alone(Active& active);
  void note_sent_after_commit(Seq seq);
  bool commit_next();
  void retire_script();
  void learn(Active& active, const Observation& seen);
  void commit(Seq seq);
  // What it returns lasts until the next entry.
  Active& retire(Seq seq);
  bool needs_agreement(const Active& active) const;
  void complain_about_oldest();

  const Layout& layout_;
  NodeId self_;
  uint32_t node_count_;
  uint32_t rank_count_;
  bool complained_ = false;
  Ledger& ledger_;
  NodeIo& io_;
  std::vector<std::unique_ptr<Active>> active_;  // In order.
  Seq last_commit_ = 0;
  Time last_commit_at_{};      // In running time.
  Time advance_due_ = kNever;  // If set, nothing advances until then.
  Duration longest_queue_{0};  // Since the last report.
  Observation::Link damaged_;  // Likewise.
  Time call_arrival_{};        // The latest.
  Options options_;
  std::vector<std::unique_ptr<Active>> retired_;   // The latest last.
  std::vector<std::pair<NodeId, Message>> early_;  // For operations not entered yet.
  Agreement agreement_;
  Relief relief_;
  AbsenceQuery absence_query_;
  std::map<Seq, uint32_t> unsent_after_commit_;  // Payloads, of a baseline.
  TruncationPauses truncation_pauses_;
  PatienceRule patience_;
  Learner learner_;
};

}  // namespace lc::protocol
