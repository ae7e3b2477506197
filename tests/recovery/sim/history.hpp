#pragma once

// All that the checker sees of a run: what was done to the job, and what its programs got back.

#include <optional>

#include "protocol/core/failure.hpp"
#include "recovery/sim/scenario.hpp"

namespace lc::faultsim {

struct History {
  struct Strike {
    const Fault* fault;
    Time at;
    // For a cut: when it first held up data. It may never have been in use.
    Time felt_at = kNever;

    Time ends_at() const { return fault->lasts == kNever ? kNever : at + fault->lasts; }
  };

  struct Error {
    bool in_doubt;
    bool agreed;
    Seq first_failed;
    protocol::Complaint complaint;
    Time known_at;  // To the rank's watchdog thread.
  };

  struct Call {
    Time started_at;
    Time returned_at = kNever;
    Time ready_at = kNever;  // With local completion, if that was before it returned.
    Bytes ready_value;
    std::optional<Bytes> result;
    std::optional<Error> error;
  };

  struct Program {
    Time joined_at = kNever;
    Time alarmed_at = kNever;  // When its watchdog thread first found the communicator frozen.
    Time left_at = kNever;
    Time exited_at = kNever;
    std::vector<Call> calls;
    // Whether it has begun a shrink, and has its answer. If it may go on, whom it leaves behind.
    bool shrinks = false;
    bool has_shrunk = false;
    std::optional<std::vector<Rank>> goes_on_without;
  };

  std::vector<Strike> strikes;
  std::vector<Program> programs;     // By rank.
  std::vector<Bytes> right_results;  // By call, as values.hpp has them.

  uint64_t datagrams = 0;
  uint64_t largest_datagram_bytes = 0;
  uint64_t most_datagrams_to_a_node = 0;
  uint64_t overflowed_datagrams = 0;
  bool declined = false;    // Some node, its share.
  bool claimed = false;     // Some node, to be the straggler.
  bool paced = false;       // Some pacer has held a payload back.
  bool packed = false;      // Some node, a payload of doubles.
  bool refetched = false;   // Some node, a piece whose rounding was in doubt.
  bool played = false;      // Some node, a script up to its commit.
  bool sent_again = false;  // Some player, the messages of an agreement.
  bool stepped_out = false;
  bool stopped_inside_a_step = false;
};

// Runs the real protocol through the scenario. With `trace`, prints every event.
History simulate(const Scenario& scenario, bool trace);

// The first invariant of docs/guarantees.md that the history breaks.
std::optional<std::string> check(const Scenario& scenario, const History& history);
// The same for what docs/failures.md says of shrinking, on a network of any speed.
std::optional<std::string> check_shrinks(const Scenario& scenario, const History& history);
// Both, for a `stalling_scenario`, in which one shrink must leave out just the lost node.
std::optional<std::string> check_stalling(const Scenario& scenario, const History& history);

}  // namespace lc::faultsim
