#pragma once

// Failure detection and recovery for all the communicators of one process. It has no sockets,
// threads or clocks: its driver passes in events and the time, and calls `advance` after each batch
// of events and whenever the time that `advance` last returned has come. Any call may be repeated
// after it has failed for want of memory; a datagram may then also be dropped.
//
// A rank watches the next few ranks of its node through shared memory (RecoveryBoard), its partners
// on other nodes by heartbeats (Overlay), and peers to which data has stalled by probes. A
// suspicion starts a Recovery, which ends in an Outcome and leaves its final state in the Archive.
//
// A silent peer is not lost if it only lacks a core (ProxyHeartbeats), if its heartbeats are
// waiting in a queue (IngressMonitor), or if it answers through a relay (IndirectProbes). In the
// last case only the link is dead. That is no fault until data stalls on the link, which then gets
// all the time that the deadline allows. Whatever raises the alarm, and whatever follows it, there
// is one Deadline.
//
// A node that is behind a queue hears late, but is heard at once. So its heartbeats can answer a
// roll call for it (Heartbeat::all_is_well), and it answers probes that are still on their way.

#include <map>

#include "base/culprit.hpp"
#include "protocol/detection/detector.hpp"
#include "protocol/detection/indirect_probes.hpp"
#include "protocol/detection/ingress_monitor.hpp"
#include "protocol/detection/node_probe.hpp"
#include "protocol/detection/proxy_heartbeats.hpp"
#include "protocol/detection/quiet_peers.hpp"
#include "protocol/detection/stopped_peers.hpp"
#include "protocol/detection/time_limits.hpp"
#include "protocol/recovery/archive.hpp"
#include "protocol/recovery/lockstep.hpp"
#include "protocol/recovery/quarantine.hpp"
#include "protocol/recovery/recent_use.hpp"
#include "protocol/recovery/recovery.hpp"
#include "protocol/recovery/withdrawals.hpp"

namespace lc::protocol::recovery {

class Supervisor {
 public:
  // The time is needed to notice a pause that comes before the first `advance`.
  Supervisor(
      const Timing& timing, DatagramSink& sink, Time real_now = Time(0),
      IsRunning is_running = [](JobRank) { return false; },
      StoppedPeers::Dependencies for_stopped = {}, ReceivedBytes received_bytes = {});
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  // What `member` refers to must last until `leave`. Returns whether `advance` has work to do: the
  // round trip to a new partner is measured at once, since a queue is not outlasted without it.
  bool watch(Membership member);
  // Whether it answers for a communicator of that id that is over.
  bool remembers(CommId comm) const { return archive_.find(comm).has_value(); }
  // Freezes the ledger, and fails the communicator.
  void raise(CommId comm, Complaint complaint, Time real_now);
  // For when the last operation has committed, or the outcome is known. Returns whether `advance`
  // has work to do, which after an orderly end it has not.
  bool leave(CommId comm, Time real_now);
  // This process will not shrink the failed `comm`. An outcome that is not agreed implies it. What
  // has come of it by shrinks is dropped without a final state, as if the process had died.
  void withdraw(CommId comm);
  // Whether a peer has asked about what a shrink has made of it since.
  bool was_missed_after(CommId comm) const { return withdrawals_.is_told(id_after_shrink(comm)); }
  // To await the verdict after such an outcome. The ballot goes on, and the withdrawal is taken
  // back, unless a peer has been told of it: then this returns false. Once `is_in_overtime` is
  // over, withdraw or join by the `verdict`.
  bool begin_overtime(CommId comm, Time real_now);
  bool is_in_overtime(CommId comm) const;
  std::optional<Verdict> verdict(CommId comm) const;
  // So that peers hear of a new watch at the next `advance`.
  void start_round_early() { round_due_at_ = Time(0); }

  // Whether this process has heard from its ring neighbours, whose paths get no extra time to open
  // (see Overlay).
  bool line_is_open(CommId comm) const;
  // Whether the job has yet to complete or fail its first operation. Silence is no sign of a loss
  // until then, so the driver must look for others.
  bool is_starting() const;
  // Meanwhile: its ring neighbours and the next rank of its node, unless it has heard from them.
  std::vector<JobRank> unheard_neighbours() const;
  // The driver has seen such signs for so long. The peer's silence now counts like anybody's.
  void end_startup_grace(JobRank peer, Duration absence, Time real_now);

  // Whether that process is in a communicator whose peers are still watched.
  bool needs(JobRank process) const;
  // Those that it watched in the last round, among whom are all who watch it from other nodes.
  const std::vector<JobRank>& watched_peers() const { return detector_.last_expected(); }
  // Those whose data may be held up here, and who would then soon probe: each communicator's first
  // ranks on other nodes.
  std::vector<JobRank> peers_that_may_stall() const;

  // Whether this process is just back from a long pause, and must not yet complete any operation.
  bool in_quarantine() const;
  // Whether it is lately back from any pause. It must then return no success on a frozen
  // communicator before the outcome is known, since others may have given up.
  bool was_paused() const;

  void handle_datagram(JobRank from, ByteView datagram, Time real_now);
  // When bytes last came from another node's engine.
  void handle_data(Time real_time) { ingress_.note_data(real_time); }
  // See net::Receiver. The first returns whether `advance` has work to do.
  bool handle_stalled(JobRank peer, Time real_now);
  void handle_lost(JobRank peer, const std::string& reason, Time real_now,
                   Culprit culprit = Culprit::kPeer);

  Time advance(Time real_now);
  // Each communicator's outcome is reported once at most.
  std::vector<std::pair<CommId, Outcome>> take_outcomes() { return std::exchange(outcomes_, {}); }

  // The communicators that peers have asked about, and of which this process knows nothing.
  std::set<CommId> take_unknown() { return std::exchange(unknown_, {}); }

  // Starts to tell the peers that this process is leaving. Keep calling `advance` until `may_exit`.
  void begin_exit(Time real_now);
  bool may_exit() const { return archive_due_at_ == kNever; }

 private:
  // Of a communicator, in this order. Recovery has the stages of the last.
  enum class Phase : uint8_t {
    kHealthy,
    kFrozen,    // A recovery has begun, and peers are still watched.
    kUrgent,    // More suspicion adds nothing, and probes would fill a paused peer's buffer.
    kReported,  // It has an outcome, but no verdict yet.
  };

  struct Watched {
    Membership member;
    bool some_node_lags = false;  // So it joins this shrunk communicator late.
    Time joined_at{};
    Time lagged_at = kLongAgo;   // When that node was last still to come.
    Time silent_since = kNever;  // The peer that has been overdue for longest.
    Duration patience{0};        // With a silent peer.
    std::vector<Time> pulses;    // Of the ranks that follow this one on its node.
    IndirectProbes indirect_probes;
    std::array<NodeProbe, 2> node_probes;  // By Side, if this is the node's first rank.
    std::unique_ptr<Recovery> recovery;    // Once frozen.
    Lockstep lockstep;
    Seq committed = 0;  // As seen in every round since...
    Time committed_at{0};
    bool reported = false;
    bool deputy = false;
    Time deputy_needed_at{0};  // In real time.
    NodeId told_of_queue = 0;  // Counts through the nodes.

    Phase phase() const {
      if (!recovery) return Phase::kHealthy;
      if (reported) return Phase::kReported;
      return recovery->known().urgent ? Phase::kUrgent : Phase::kFrozen;
    }
  };

  // Of the data to one peer.
  struct Stall : Spell {          // Of the transport's reports.
    Time relayed_since = kNever;  // The peer answers through other nodes.
  };

  Time set_time(Time real_now);
  bool is_behind_queue(Time now) const { return ingress_.is_behind_queue(clock_.to_real(now)); }
  Recovery& recover(Watched& watched);
  // Calls `handler` with the communicator and the sender's rank, if both are known.
  void with_sender(CommId comm, JobRank from, const auto& handler);
  void handle(JobRank from, const Heartbeat& heartbeat);
  void handle(JobRank from, const StateGossip& gossip);
  void handle(JobRank /*from*/, const Parcel& /*opened already*/) {}
  void handle(JobRank from, const UnknownComm& unknown);
  void handle(JobRank from, const Withdrawal& withdrawal);
  void handle(JobRank from, const IndirectProbe& indirect);
  void handle(JobRank from, const ProxyHeartbeat& proxy);
  void handle(JobRank from, const StopQuery& query);
  void handle(JobRank from, const DeadlineNotice& notice);
  void handle(JobRank from, const Inquiry& inquiry);
  void handle(JobRank from, const Step& step);

  // Returns whether `comm` is over for this process, or will never begin. If so, says that to `to`.
  bool tell_if_over(JobRank to, CommId comm);
  void keep_early(JobRank from, const StateGossip& gossip);
  void replay_early_gossip();

  void run_round(Time now);
  Detector::OwnNode look_at_own_node(Time now) const;

  void check_peers(Watched& watched, Time now);
  void check_local_ranks(Watched& watched, Time now);
  void check_partners(Watched& watched, Time now);
  void check_as_deputy(Watched& watched, Time now);
  void check_beyond_suspended(Watched& watched, Time now);
  void enforce_deadline(Watched& watched, Time now);
  // Returns how long the peer has been silent.
  Duration check_peer(Watched& watched, Rank peer, Detector::Contact contact, Time now);
  bool is_left_to_a_larger_comm(const Watched& watched, Rank peer) const;
  void probe_through_relays(Watched& watched, Rank peer, Duration silence, Time now);
  Detector::Silence measure_silence(const Membership& member, Rank peer, Detector::Contact contact,
                                    Time now);
  Duration time_left(Watched& watched, Rank peer, const Detector::Silence& silence, Time now);
  void note_silence(Watched& watched, Rank peer, Duration left, Time now);
  void advance_node_probes(Watched& watched, Time now);
  void check_stalled(Watched& watched, Rank peer, Time now);
  Duration unseen_age_of_link(Watched& watched, Rank peer, Duration unanswered, Time now);
  Duration silence_limit(const Membership& member, Rank peer) const;
  bool may_be_starting(const Membership& member, Rank peer) const;
  Time last_sign_of_life(Watched& watched, Rank peer, Duration silence, Time now) const;
  void note_paths(Watched& watched);
  Time stalled_since(JobRank peer) const;
  Duration time_in_long_queues(const Membership& member, Rank peer);
  Duration last_lag(const Membership& member, Rank peer, Duration silence);
  void suspect(Watched& watched, Rank peer, Duration silence, Time heard_at);
  void announce_queue(Watched& watched);
  void keep_paths_warm();
  Time advance_quarantine(Time now);
  Time advance_recoveries(Time now);
  Time advance_recovery(CommId comm, Time now);
  void archive_recovery(const Watched& watched);

  const Timing timing_;
  DatagramSink& sink_;
  const IsRunning is_running_;
  RunningClock clock_;
  Courier courier_;
  Detector detector_;
  ProxyHeartbeats proxies_;
  StoppedPeers stopped_;
  IngressMonitor ingress_;
  QuietPeers quiet_;
  Quarantine quarantine_;
  Archive archive_;
  Withdrawals withdrawals_;
  std::map<CommId, Watched> watched_;
  std::map<CommId, Time> recoveries_due_at_;
  CommId next_idle_ = 0;  // The first of those whose turn has yet to come.
  // Final states on communicators that this process has not joined yet; their senders may soon be
  // gone.
  std::deque<std::pair<JobRank, StateGossip>> early_gossip_;
  std::map<JobRank, Stall> stalls_;
  std::optional<Duration> for_verdict_;  // As last found in any communicator.
  std::vector<std::pair<CommId, Outcome>> outcomes_;
  std::set<CommId> unknown_;
  Time round_due_at_{0};
  bool round_unfinished_ = false;
  Time resumed_at_ = kLongAgo;  // From this process's last pause.
  Duration paused_for_{0};      // In that one, and in those shortly before it.
  uint32_t probes_beside_ = 0;
  RecentUse recent_use_;
  size_t most_members_ = 0;  // Of a communicator, in the last round.
  Time warming_due_at_{0};
  Time steps_due_at_ = kNever;
  Time archive_due_at_ = kNever;
  Time error_due_at_ = kLongAgo;  // Of the latest failure.
};

}  // namespace lc::protocol::recovery
