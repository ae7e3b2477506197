#pragma once

// Tells a peer that is merely stopped, by a signal or a debugger, from one that is lost, for jobs
// that wait for such a peer (LATECOMER_WAIT_FOR_STOPPED).
//
// Only the kernel of the peer's machine knows. So whoever misses a peer asks its own kernel, or
// else sends a StopQuery to the other processes of the peer's node. Any process of the job may
// answer, since a communicator may have no other member there. A yes counts as a sign of life at
// the time of the question. A peer that is then killed or cut off is therefore found as soon as
// any.
//
// A node that is stopped whole has nobody to ask, and is lost. But a scheduler suspends all nodes,
// and may resume some later. So for a process that is itself just back from a pause, a node that it
// has not heard from since is *suspended* as long as its kernel answers for all its processes.
//
// LATECOMER_DEADLINE ends the wait. An AbsenceQuery cannot see to that, since the stopped rank may
// have arrived, or may run the engine that would answer. So a rank that has waited too long notes
// that on its node's RecoveryBoard, partners pass it on in DeadlineNotices, and whoever watches a
// stopped rank then complains.

#include <functional>
#include <unordered_map>
#include <unordered_set>

#include "protocol/detection/spell.hpp"
#include "protocol/recovery/message.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class StoppedPeers {
 public:
  // Left empty, nobody is waited for and no query is answered.
  struct Dependencies {
    bool wait = false;
    JobRank self = 0;
    std::span<const uint32_t> node_of;        // By job rank.
    std::function<bool(JobRank)> is_stopped;  // Asks the kernel about a process of this node.
    // See runtime::KernelProbes.
    std::function<std::optional<Time>(uint32_t node, Time now)> probe_kernel;
    std::function<void(uint32_t node)> end_probes;
  };

  StoppedPeers(const Timing& timing, DatagramSink& sink, Dependencies around)
      : timing_(timing), sink_(sink), around_(std::move(around)) {}

  // For each round in which `peer` is watched. Returns when it was last stopped, if lately.
  std::optional<Time> check(JobRank peer, Duration silence, Time now);
  // Whether it was lately found stopped.
  bool contains(JobRank peer, Time now) const;
  // Whether it still is, after a time that no harmless pause takes.
  bool stays_stopped(JobRank peer, Time now) const;
  bool are_waited_for() const { return around_.wait; }
  void handle_query(JobRank from, const StopQuery& query, Time now);

  void handle_own_pause(Duration length, Time now);
  // For every datagram.
  void heard(JobRank from, Time now);
  bool is_suspended(JobRank peer, Time now) const;

 private:
  struct Peer {
    Spell stopped;
    Time asked_at = kLongAgo;
    std::vector<JobRank> neighbours;  // The other processes of its node.
    size_t turn = 0;                  // Among those.
    std::optional<JobRank> informant;
  };

  // Of a node whose kernel is being probed.
  struct Probed {
    Time polled_at = kLongAgo;
    Time answered_at = kLongAgo;
  };

  bool is_local(JobRank process) const;
  bool may_be_suspended(JobRank peer, Time now) const;
  Time probe_kernel(uint32_t node, Time now);
  void note_stop(Peer& state, Time at) const { state.stopped.note(at, timing_.indirect); }
  void ask_neighbours(JobRank peer, Peer& state, Duration silence, Time now);

  const Timing& timing_;
  DatagramSink& sink_;
  Dependencies around_;
  std::unordered_map<JobRank, Peer> peers_;  // Those that have ever been missed.
  Time resumed_at_ = kLongAgo;
  std::unordered_set<uint32_t> resumed_nodes_;  // Those that have been heard since.
  std::unordered_map<uint32_t, Probed> probed_;
};

}  // namespace lc::protocol::recovery
