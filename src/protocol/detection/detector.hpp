#pragma once

// The heartbeat failure detector: measures how long each peer has been silent, once for all
// communicators. It works in rounds. Each communicator says which peers it expects to hear from,
// and each such peer then gets at most one heartbeat. No state is kept for a communicator, so one
// that lives for less than a round costs nothing.

#include <unordered_map>

#include "protocol/detection/long_queues.hpp"
#include "protocol/detection/path_delay.hpp"
#include "protocol/recovery/message.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class Detector {
 public:
  enum class Contact : uint8_t {
    kSharedMemory,  // A local rank: watched in shared memory, and probed only when overdue.
    kHeartbeats,    // Sends heartbeats, and expects them.
    kDeputy,        // The same, taken over from a local rank that has stopped.
    kProbes,        // Does not watch this process, and so must be asked.
  };

  // Both count only while the peer has been expected in every round.
  struct Silence {
    Duration total;
    // For kProbes, since its node's last reply. Other heartbeats do not show that it hears this
    // process.
    Duration unanswered;
    // How much longer than usual the last heartbeat was on its way.
    Duration queued;
    // The peer is back from a pause, and says that it hears nothing. `total` then runs on, and this
    // is the time since it was first heard again.
    std::optional<Duration> deaf_since_return;

    Duration since_sent() const { return total + queued; }
  };

  // What heartbeats say of this process's node.
  struct OwnNode {
    Time whole_at = kLongAgo;   // All its ranks take part, and have run since this real time.
    Time pulses_at = kLongAgo;  // The same, with any that have not joined.
    bool knows_no_failure = false;
  };

  Detector(const Timing& timing, const RunningClock& clock, DatagramSink& sink)
      : timing_(timing), clock_(clock), sink_(sink) {}

  void heard(JobRank peer, Time at) {
    std::optional<Time>& heard_at = peers_[peer].heard_at;
    heard_at = std::max(at, heard_at.value_or(at));
    peers_[peer].back_deaf_at.reset();
  }
  // Returns whether it is news, and has not been overtaken.
  bool handle_heartbeat(JobRank from, const Heartbeat& heartbeat, Time now);
  void handle_proxy_heartbeat(const ProxyHeartbeat& proxy, Time now);
  // Counts as both a heartbeat and a reply, unless it is stale. Returns the silence that is left.
  Silence excuse(JobRank peer, Time until, Contact contact, Time now);
  const PathDelay& path_to(JobRank peer) { return peers_[peer].path; }
  LongQueues& long_queues() { return long_queues_; }
  // Whether no round has sent it a heartbeat yet.
  bool is_new(JobRank peer) const { return peek(peer).sent_at == kLongAgo; }
  bool ever_heard(JobRank peer) const { return peek(peer).heard_at.has_value(); }
  // Whether `peer` has been heard since it was last taken under watch.
  bool in_contact(JobRank peer) const { return heard_since(peer, peek(peer).expected_since); }
  bool heard_since(JobRank peer, Time since) const { return peek(peer).heard_at >= since; }
  // Only if it is `in_contact`.
  std::optional<Time> heard_at(JobRank peer) const {
    return in_contact(peer) ? peek(peer).heard_at : std::nullopt;
  }
  // When, by its last heartbeat, it heard this process and all ranks of its node ran.
  Time node_was_whole_at(JobRank peer) const { return peek(peer).whole_at; }
  // Whether a whole round trip to `peer` has begun and ended since then.
  bool echoed_since(JobRank peer, Time since) const {
    return peek(peer).asked_at >= clock_.real_time_of(since);
  }
  // At the pace of heartbeats, however often it is called.
  void probe_if_due(JobRank peer, Time now);
  void send_heartbeat(JobRank to, std::vector<CommId> comms = {}, bool wants_reply = false,
                      bool all_is_well = false);
  void send_reply(JobRank to);
  // Probes the path to `peer` at another process of its node, whose reply then counts as its own.
  void probe_beside(JobRank peer, JobRank neighbour);
  // The neighbour's latest answer counts for the peer too.
  void share_answer(JobRank peer, JobRank neighbour) {
    const Time answered_at = peek(neighbour).answered_at;
    peers_[peer].answered_at = std::max(peers_[peer].answered_at, answered_at);
  }

  Silence expect(JobRank peer, CommId comm, Contact contact, Time now);
  // Sends the round's heartbeats.
  void finish_round(Time now, Time next_round_at, OwnNode node);
  const std::vector<JobRank>& last_expected() const { return last_expected_; }

 private:
  struct Peer {
    std::optional<Time> heard_at;
    Time whole_at = kLongAgo;
    std::optional<Time> back_deaf_at;  // See Silence.
    Time hearing_at = kLongAgo;        // Until then, if so.
    Time returned_at = kLongAgo;       // From a long silence.
    uint64_t serial = 0;
    // A heartbeat's *lag* is its time on the way, plus an unknown offset between the clocks.
    std::optional<Duration> least_lag;
    Duration queued{0};
    PathDelay path;
    Time asked_at = kLongAgo;  // The real time that it last echoed.
    Time seen_at{};            // In the newest ProxyHeartbeat for it.
    Time sent_at = kLongAgo;
    Time probed_at = kLongAgo;        // By `probe_if_due`.
    Time watched_back_at = kLongAgo;  // When it last sent a heartbeat unasked.
    Time expected_since{};
    uint64_t expected_in_round = 0;
    Time answered_at{};  // Or when the probes began.
    uint64_t probed_in_round = 0;
    std::optional<JobRank> answers_for;
    Contact contact = Contact::kSharedMemory;  // The most demanding one of that round.
    std::vector<CommId> comms;
    size_t comms_named = 0;  // Counts through them, if they take turns.

    Silence silence(Time now, bool probed) const {
      const Time alive_at = back_deaf_at ? hearing_at : heard_at.value_or(expected_since);
      const Duration unheard = now - std::max(expected_since, alive_at);
      const Duration unanswered = probed ? now - answered_at : Duration(0);
      return {std::max(unheard, unanswered), unanswered,
              heard_at >= expected_since ? queued : Duration(0),
              back_deaf_at ? std::optional(now - *back_deaf_at) : std::nullopt};
    }
    void note_lag(Duration lag, Duration round_trip, Time now);
  };

  const Peer& peek(JobRank peer) const;
  uint64_t next_serial();
  uint16_t impaired_units(const Peer& peer) const;
  uint64_t deaf_after(const Peer& peer) const;
  void note_deafness(Peer& peer, uint64_t deaf_after, Time now) const;
  uint64_t echo_for(JobRank peer) { return path_to(peer).echo(clock_.real_now()); }

  const Timing& timing_;
  const RunningClock& clock_;
  DatagramSink& sink_;
  LongQueues long_queues_{timing_};
  std::unordered_map<JobRank, Peer> peers_;
  const Peer stranger_{};  // Stands for any other.
  uint64_t serial_ = 0;
  Time whole_at_ = kLongAgo;  // As of the last round.

  std::vector<JobRank> expected_;  // In this round.
  std::vector<JobRank> last_expected_;
  uint64_t round_ = 2;  // A new Peer was expected neither in this round nor in the last.
};

}  // namespace lc::protocol::recovery
