#pragma once

// Which host is which node, from the start of a job to its exit code.

#include <deque>
#include <set>

#include "base/clock.hpp"
#include "hosts/head.hpp"
#include "hosts/input_feed.hpp"
#include "hosts/remote_host.hpp"
#include "hosts/spare_rule.hpp"
#include "launch/lost_output.hpp"

namespace lc::hosts {

// A host that is silent for so long gets no task.
inline constexpr Duration kUnheard = 3 * kPulsePeriod;

struct Machine {
  enum class State {
    kConnecting,
    kIdle,
    kClaiming,  // It runs a replacement, which has yet to be in a world.
    kRecalled,  // That replacement is being ended.
    kHolding,   // It runs the launcher that has a node's place.
    kEnded,     // Its launcher has ended by itself.
    kGone,      // It is lost, or has been replaced.
  };

  using Failure = std::pair<launch::FailureKind, Time>;
  static constexpr Failure kNoFailure{launch::FailureKind::kForced, kNever};

  std::string name;
  std::unique_ptr<RemoteHost> remote;
  State state = State::kConnecting;
  net::Endpoint rendezvous;  // If it were node 0.
  Time heard_at = monotonic_now();
  Duration missed{0};  // For how long it has been silent while the head could have heard it.

  // Of its latest launcher.
  uint32_t node = 0;
  Time started_at{0};
  bool is_replacement = false;
  bool has_started_ranks = false;
  bool awaits_world = false;  // It is a replacement, and has been in none.
  bool is_stopped = false;
  std::set<int> held_signals;  // Until it has ranks, since it would die of them.
  int exit_code = 0;
  Failure failure = kNoFailure;  // The one that gives that code.

  bool runs() const { return state >= State::kClaiming && state <= State::kHolding; }
  // Replacements make no job by themselves.
  bool carries_job() const { return state == State::kHolding && !awaits_world; }
  bool is_heard(Time now) const { return state != State::kGone && now - heard_at < kUnheard; }
};

class Places {
 public:
  // `machines` are the job's hosts, in their order.
  Places(const Job& job, const Settings& settings, std::deque<Machine>& machines, InputFeed& input,
         launch::Voice say);

  void handle(Machine& machine, const launch::Report& report);
  void handle(Machine& machine, const Ended& ended);
  // `what` is said before the host's name.
  void lose(Machine& machine, const std::string& what);
  // Starts the launchers that are needed now, and ends those that are not.
  void advance(Time now);

  // Null until the launchers have been started.
  Machine* node_0() const { return places_[0].holder; }
  // If so, the launchers that there are would wait in vain.
  bool cannot_start() const { return failed_start_.has_value(); }
  int exit_code() const;

 private:
  struct Place {
    Machine* holder = nullptr;
    Machine* claimant = nullptr;
    uint64_t generation = 0;  // Of the holder's latest world.
    uint32_t starts = 0;      // The most that one of its ranks has had.
  };

  void handle_formed(Machine& machine, uint64_t generation);
  void note_end(Machine& machine, int exit_code, Machine::Failure failure);
  void recall_replacements();
  void begin_if_ready();
  void start(Machine& machine, uint32_t node, bool is_replacement);
  void send_spares(Time now);
  void move_rendezvous_to(Machine& spare);
  void give_place_to(Machine& machine);

  const Job& job_;
  const Settings& settings_;
  std::deque<Machine>& machines_;
  InputFeed& input_;
  launch::Voice say_;
  std::vector<Place> places_;
  SpareRule rule_;
  std::optional<int> failed_start_;  // The exit code.
};

}  // namespace lc::hosts
