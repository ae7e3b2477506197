#pragma once

// One rank's part in the recovery of one communicator, from the freeze to the verdict.
//
// The rank merges its RecoveryState with those of the node's other ranks through the RecoveryBoard.
// One of them, the *representative*, gossips with other nodes, and is replaced if it stops. If the
// node is an acceptor, any of its ranks may promise and accept for it, without a lock. The rank
// first makes sure that the ballot or proposal is on the board, then reads every other slot, and
// signs only if nothing there is newer. So if one rank accepts while another promises a later
// ballot, at least one of them sees the other.
//
// The rank's error cannot wait beyond the Deadline, but its program can. So a rank that has given
// up takes the ballot up again if its program asks. That *overtime* lasts while news keeps coming.
// What the node observes by itself is no news: it brings no verdict nearer.

#include <set>

#include "protocol/recovery/coordinator.hpp"
#include "protocol/recovery/courier.hpp"
#include "protocol/recovery/deadline.hpp"
#include "protocol/recovery/gossip.hpp"
#include "protocol/recovery/roll.hpp"

namespace lc::protocol::recovery {

// The commit number and the results that go with it. The ledger must be frozen, or finished with.
RecoveryState read_commits(const Ledger& ledger);

class Recovery {
 public:
  // Freezes the ledger. `was_paused` says whether others may lately have found this rank silent.
  Recovery(const Membership& member, const Timing& timing, Courier& courier,
           const IsRunning& is_running, const RunningClock& clock, Time joined_at, bool was_paused);

  // These only take note, so that a burst of them is answered by one `advance`.
  void complain(Complaint complaint, bool urgent);
  void note_trouble(Time since) { deadline_.note_trouble(since); }
  void accuse(Side neighbour);
  void report(const BrokenLink& link);
  void handle_gossip(Rank from, const StateGossip& gossip, Time now);
  void handle_unknown_comm(Rank from);
  void handle_all_is_well(Rank from, Time now);
  void handle_withdrawal(Rank from);
  void note_gone(Rank rank) { learn(known_.note_gone(RankSet(std::span(&rank, 1)))); }
  // By its heartbeats: when it was last heard, and when all ranks of its node ran.
  void judge_partner(Rank partner, Time heard_at, Time whole_at, Time now);
  // That commit is so old that all should have its results, which are then sent only on demand.
  void note_settled(Seq committed) { settled_ = committed; }
  bool results_are_settled() const { return known_.results_end <= settled_; }
  // The roll call and the ballot are timed afresh, but the deadline stands.
  void handle_own_pause(Time now);

  // Returns when to call it again.
  Time advance(Time now);
  // Stops waiting for the verdict. The rank still answers for its node when asked.
  void give_up();
  void begin_overtime(Time now);

  const RecoveryState& known() const { return known_; }
  bool is_struck(NodeId node) const;
  // When this rank stops waiting for the verdict, as the others do at about the same time.
  Time give_up_at() const;
  // Until when a rank that leaves after its last commit should go on announcing that commit. The
  // time for which recovery has already been gossiping it counts.
  Time announce_commit_until() const;
  bool gave_up() const { return stage_ != Stage::kBeforeTheError; }
  bool in_overtime() const { return stage_ == Stage::kOvertime; }
  // A rank that was paused is promised the error of those who gave up meanwhile.
  Outcome outcome() const { return known_.outcome(shares_doubt()); }
  Duration backlog(Time now) const { return gossip_.backlog(now); }
  // To whom this rank should pass on how it ended: one rank on each of some nodes.
  std::vector<Rank> ranks_to_tell() const;

 private:
  enum class Stage : uint8_t { kBeforeTheError, kOnlyAnswers, kOvertime };

  bool is_active() const { return stage_ != Stage::kOnlyAnswers; }
  bool heard_majority() const { return member_.overlay().is_majority(known_.awake); }
  Seats own_seat() const { return member_.overlay().seat_of(member_.node()); }
  bool shares_doubt() const { return was_paused_ || gave_up(); }
  uint32_t place(Rank rank) const { return place_of(rank, *member_.layout); }
  bool take_in(const RecoveryState& state);
  void take_back_set_aside();
  Time take_steps(Time now);
  Duration patience() const;
  Time roll_call_lasts_until() const;
  bool takes_alibis(Time now) const;
  void judge_local_pulses(Time now);
  bool advance_ballot(Time now);
  void learn(bool learned);
  void pool_with_node();
  void read_board();
  void read_answers();
  bool learn_from_board(const RecoveryState& state);
  void post_news();
  bool sign();
  void return_accusations();
  void hold_or_watch_lease(Time now);
  void excuse_starved_ranks(Time now);
  std::vector<Rank> ranks_to_wake(Time now);
  Time gossip_for_node(Time now);
  Bytes encode_for_gossip(bool with_results) const;
  void send(std::span<const Rank> ranks, bool wants_reply);
  void send_alarms(std::span<const Rank> ranks);

  const Membership& member_;
  const Timing& timing_;
  Courier& courier_;
  const IsRunning& is_running_;
  const RunningClock& clock_;
  RecoveryBoard board_;
  Gossip gossip_;
  Excerpt excerpt_;
  Coordinator coordinator_;
  Deadline deadline_;

  RecoveryState known_;
  bool changed_ = true;                  // `known_` has, since `gossip_` was last told.
  bool unposted_ = true;                 // `known_` holds something that may not be on the board.
  std::vector<uint64_t> versions_read_;  // By local index.
  uint32_t answers_read_ = 0;
  RecoveryState on_board_;   // All that this rank has read there, or put there.
  RecoveryState set_aside_;  // See `take_in`.
  RankSet awaiting_reply_;
  // From answering the roll call: they have not joined yet, have no core, or are behind a queue.
  RankSet excused_;
  RankSet stalled_;             // Excused by an alibi.
  RankSet withdrawn_;           // Never excused, though answering makes them look starved.
  std::vector<NodeId> echoes_;  // Nodes that have just shown that they heard of this one's seat.
  std::map<Rank, Seq> results_held_;  // The `results_end` that each has last told of.
  std::map<Rank, int> alarmed_;       // How many neighbours this node had accused by then.
  Seq settled_ = 0;
  std::set<NodeId> informed_;  // Nodes that know how it ended.

  Time started_at_;
  Time answered_at_ = kNever;  // The roll call.
  Time news_at_{};             // When the board's count of news last rose,
  uint64_t news_seen_ = 0;     // and to what.
  Seq gossiped_commit_ = 0;
  Time commit_gossiped_since_;
  uint64_t lease_seen_ = 0;
  Time lease_seen_at_;
  Seats seats_heard_ = 0;
  Time seat_heard_at_ = kLongAgo;  // The latest of those.
  Time local_call_at_;
  Time excuses_due_at_;
  bool was_paused_;
  bool interrupted_ = false;  // By an exception, which may have left a change unnoted.
  bool is_representative_ = false;
  bool first_to_know_ = false;
  Stage stage_ = Stage::kBeforeTheError;
};

}  // namespace lc::protocol::recovery
