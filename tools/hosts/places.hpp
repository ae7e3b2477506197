#pragma once

// Which host is which node, from the start of a job to its exit code. It has no sockets or clocks.
//
//   A host that is  becomes     when
//   kConnecting     kIdle       it is Ready
//   kIdle           kHolding    the job begins, or it is made node 0
//                   kClaiming   another place is in need. Spares take turns
//   kClaiming       kHolding    its ranks start, since node 0 has granted it the place
//                   kRecalled   the holder is back; another place needs it more; or it is unheard
//                               or cannot reach node 0, and another spare is idle
//                   kIdle       its launcher tires of waiting
//                   kEnded      its launcher fails
//   kRecalled       kIdle       its launcher has ended
//                   kHolding    it was in a world before the Recall came
//   kHolding        kEnded      its launcher ends. If it has tired as a new node 0, or while a
//                               spare may yet stand in, it starts again instead
//                   kRecalled   it is replaced before it has ranks, or it is a replacement and the
//                               job has ended without it
//                   kOusted     it is replaced later, and is heard. Otherwise it is kGone
//   kOusted         kGone       all its output has come
//   any             kGone       the head loses it

#include <deque>

#include "hosts/head.hpp"
#include "hosts/input_feed.hpp"
#include "hosts/spare_rule.hpp"
#include "launch/lost_output.hpp"

namespace lc::hosts {

struct Machine {
  enum class State { kConnecting, kIdle, kClaiming, kRecalled, kHolding, kOusted, kEnded, kGone };

  using Failure = std::pair<launch::FailureKind, Time>;
  static constexpr Failure kNoFailure{launch::FailureKind::kForced, kNever};

  std::string name;
  std::function<void(const Message&)> send;
  State state = State::kConnecting;
  net::Endpoint rendezvous;  // If it were node 0.
  bool is_connected = false;
  Time heard_at{0};
  uint32_t places_lost = 0;
  bool listens_for_peers = false;
  Time connected_at{0};      // When it last was.
  std::string saved_output;  // As in its Ready.

  // Of its latest launcher.
  uint32_t node = 0;
  bootstrap::Role role = bootstrap::Role::kFounder;
  Time started_at{0};
  Time finished_at{0};  // Its first rank.
  Time ended_at{0};
  bool is_met = false;  // Node 0 answers it.
  Time in_touch_at{0};  // With both node 0 and us.
  bool has_started_ranks = false;
  bool has_finished_a_rank = false;     // A spare would run that again, and overwrite its results.
  bool has_outlived_a_loss = false;     // One of those ranks.
  bool is_just_after_a_finish = false;  // By its latest word.
  bool is_in_job = false;               // A replacement is only once it has been in a world.
  bool is_stopped = false;
  int exit_code = 0;
  Failure failure = kNoFailure;  // The one that gives that code.

  bool runs() const { return state >= State::kClaiming && state <= State::kHolding; }
  bool carries_job() const { return state == State::kHolding && is_in_job; }
  bool is_heard(Time now) const {
    return state != State::kGone && is_connected && now - heard_at < kUnheardAfter;
  }
};

class Places {
 public:
  // `machines` are the job's hosts, in their order.
  Places(const Job& job, const Settings& settings, std::deque<Machine>& machines, InputFeed& input,
         launch::Voice say);

  // These three came at the machine's `heard_at`.
  void handle(Machine& machine, const launch::Report& report);
  void handle(Machine& machine, const Ended& ended);
  static void handle(Machine& machine, const Signal& signal);
  // `what` is said before the host's name.
  void lose(Machine& machine, const std::string& what);
  // Starts the launchers that are needed now, and ends those that are not.
  void advance(Time now);

  // Null until the launchers have been started.
  Machine* node_0() const { return places_[0].holder; }
  // Of the input. Null until then too.
  Machine* reader() const { return reader_; }
  bool has_a_place(const Machine& machine) const {
    return places_[machine.node].holder == &machine;
  }
  // Whether it runs a launcher that may be a part of the job, or still has output of it.
  bool awaits(const Machine& machine) const;
  // If so, the launchers that there are would wait in vain.
  bool cannot_start() const { return failed_start_.has_value(); }
  int exit_code() const;

 private:
  struct Place {
    Machine* holder = nullptr;
    Machine* claimant = nullptr;
    uint64_t generation = 0;    // Of its latest world.
    uint32_t starts = 0;        // The most that one of its ranks has had.
    bool may_have_run = false;  // Its founder fell silent before it could say so.
    bool may_yet_run = false;   // Its founder had not ended when a spare was sent.
  };

  void handle_started(Machine& machine, uint32_t starts);
  void handle_formed(Machine& machine, uint64_t generation);
  void note_end(Machine& machine, int exit_code, Machine::Failure failure);
  void give_up(Machine& machine, Goodbye::Reason reason);
  void recall(Machine* machine);
  void recall_replacements();
  void begin_if_ready(Time now);
  void start(Machine& machine, uint32_t node, bootstrap::Role role, Time now);
  void feed(Machine& machine);
  bool nobody_reaches_node_0(Time now);
  std::vector<uint32_t> poll_needy(Time now);
  // Returns whether they are all back.
  bool gather_spares(Time now);
  Machine* next_spare(Time now) const;
  void send_spares(Time now);
  void send_spare(Machine& spare, uint32_t node, Time now);
  void give_place_to(Machine& machine);
  bool awaits_a_stand_in(Time now) const;
  void note_final_losses(Time now);

  const Job& job_;
  const Settings& settings_;
  std::deque<Machine>& machines_;
  InputFeed& input_;
  Machine* reader_ = nullptr;
  launch::Voice say_;
  std::vector<Place> places_;
  SpareRule rule_;
  Time latest_debut_{0};     // When a host last got its first launcher.
  bool is_founded_ = false;  // Ranks have started somewhere.
  uint64_t generation_ = 0;  // Of the latest world.
  bool is_node_0_out_of_reach_ = false;
  bool has_lost_a_node_ = false;
  std::optional<int> failed_start_;  // The exit code.
};

}  // namespace lc::hosts
