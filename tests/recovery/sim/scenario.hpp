#pragma once

// What a seed stands for: a job, its calls, its network and the faults that strike it.

#include <optional>
#include <string>

#include "protocol/plan/patience.hpp"
#include "protocol/plan/planner.hpp"

namespace lc::faultsim {

using namespace std::chrono_literals;

struct Fault {
  enum class Kind : uint8_t {
    kKill,       // Of `ranks`; their connections are reset.
    kPowerLoss,  // Of `ranks`; their connections fall silent.
    kPause,      // Of `ranks`.
    kCut,        // Of `links`, each in one direction.
    kReset,      // Of the connections on `links`.
    kAbort,      // By `ranks`.
  };
  // Most interleavings that matter last microseconds, so faults are aimed at events.
  enum class Anchor : uint8_t {
    kStart,
    kLastEntry,
    kPreviousFault,
    kFirstNews,
    kFirstProposal,
    kFirstVerdict,
    kFirstReady,  // Some rank has a value before its commit.
  };

  Kind kind;
  std::vector<Rank> ranks;
  std::vector<std::pair<NodeId, NodeId>> links;
  Duration lasts = kNever;

  Anchor anchor = Anchor::kLastEntry;
  Seq seq = 1;  // For kLastEntry and kFirstReady.
  Duration delay{0};
  // If not zero, the fault waits for the first of `ranks` to reach this many more points inside a
  // step of the protocol, and stops it there.
  uint32_t steps = 0;
  bool stops_machine = false;  // A pause of a whole node, in which no data is acknowledged either.
};

struct Scenario {
  struct Call {
    uint32_t elements;  // Of an allreduce.
    // Whether it is issued without waiting for the calls before it.
    bool overlaps;
    Duration computes_for{0};  // Every rank, before it.
    // In place of the allreduce, each node sends the next a block of so many elements.
    bool is_halo = false;
  };
  // How one rank's program behaves.
  struct Habits {
    Time joins_at{0};
    Duration leaves_after{0};  // An error.
    Duration exits_after{0};   // Leaving.
  };

  uint64_t seed;
  std::vector<uint32_t> ranks_by_node;
  uint32_t max_seats;
  bool steps_out = false;  // In long sums that are played from scripts.
  protocol::Tuning tuning;
  std::vector<Call> calls;  // The last one frees the communicator.
  std::vector<Habits> habits;
  uint32_t late_percent = 0;
  Duration worst_lateness{0};
  std::vector<Fault> faults;

  // Whether the calls add up doubles, on which a sum that is nearly exact goes wrong, or integers.
  bool doubles = false;
  // Whether ranks go on once a call is ready, and overwrite an input as soon as it is theirs again.
  bool local_completion = false;
  // The node that every plan expects last. Nodes then also send their early ranks' sums ahead.
  std::optional<NodeId> straggler;
  Duration stragglers_lateness{0};  // Of its last rank, in every call that does not overlap.
  // If set, nodes that lack a rank try to become the straggler. In every call that does not
  // overlap, another rank is that late, and now and then a second one.
  std::optional<protocol::Patience> patience;
  Duration changing_lateness{0};
  // After this part of its events, a node declines its share of the next few vectors.
  uint32_t decline_percent = 0;
  // Whether the kernel shows ranks that are not stopped as running, or as asleep.
  bool ranks_spin = false;
  // All watchdog threads of a node but one may wait this long for a core.
  Duration worst_starvation{0};

  // The pause after which no rank may succeed at what others gave up meanwhile. By default, a
  // pause is judged only if it is the only fault.
  std::optional<size_t> judged_pause;

  // Whether every rank calls for a shrink at its error, and stays for long.
  bool shrinks = false;

  // Whether allocations fail now and then in watchdog threads.
  bool scarce_memory = false;

  uint32_t loss_percent = 0;  // Of each packet of a datagram.
  uint32_t duplicate_percent = 0;
  Duration worst_latency = 1ms;
  Duration queueing{0};            // Of every datagram between nodes, on top of its latency.
  bool uneven_queues = false;      // Each node's is then a share of that, on the way in.
  Duration worst_wake_up = 100us;  // Of a watchdog thread.
  Duration datagram_cost{0};       // On a node's only core, to send or to receive.

  Duration path_setup{0};  // What the library allows for. The paths here open at once.

  // So lossy that heartbeats cannot be said to get through: any link may count as cut.
  bool hostile_network() const { return loss_percent > 5; }
};

// A job of up to 16 nodes, with anything from no fault to four.
Scenario small_scenario(uint64_t seed);
// The same job, in which the only fault is a stall of the path between two nodes.
Scenario stall_scenario(uint64_t seed);
// The same job without faults, in which watchdog threads wait for a core for up to 3 s.
Scenario starved_scenario(uint64_t seed);
// A job that is paused twice as a whole, and then but for a few nodes, whose alarms are lost.
Scenario paused_again_scenario(uint64_t seed);
// The same job with local completion. Most have more vectors, and many a fault aimed at readiness.
Scenario local_scenario(uint64_t seed);
// That job with a straggler, who is usually last indeed, and often lost just as it is ready.
Scenario straggler_scenario(uint64_t seed);
// A job of more nodes and vectors, in which nodes decline their shares at random. It may have local
// completion and a straggler.
Scenario shares_scenario(uint64_t seed);
// A job of a single row and many vectors, in which late nodes claim to be the straggler. It may
// have local completion and declined shares.
Scenario claims_scenario(uint64_t seed);
// The same job and faults, with results of up to 4 KiB that ride on the commit.
Scenario long_results_scenario(uint64_t seed, bool has_straggler);
// A job of three nodes or more that loses one, or a rank of it, where every datagram takes between
// three quarters of `delay` and all of it.
Scenario queued_scenario(uint64_t seed, Duration delay, uint32_t nodes = 0);
// The same job, in which the node is cut off instead: both ways, or so that it can only send, or
// only hear.
Scenario queued_cut_scenario(uint64_t seed, Duration delay);
// The same job, in which the next node stops as well, unless that would leave no quorum.
Scenario queued_pair_scenario(uint64_t seed, Duration delay);
// A job of the given size on one-core nodes, with one lasting fault.
Scenario large_scenario(uint64_t seed, uint32_t nodes, uint32_t ranks_per_node);
// A job that shrinks, whose machines stall for up to 1.3 s. Most also lose a node. With `nodes`,
// the stalls are those of real machines. Without, the job is small and they are drawn.
Scenario stalling_scenario(uint64_t seed, uint32_t nodes, uint32_t ranks_per_node);

// Has any of those jobs play its short sums from scripts, or its long ones, or both. Some of its
// calls become halo exchanges, which have no script.
void add_scripts(Scenario& scenario);

std::string describe(const Fault& fault);
std::string describe(const Scenario& scenario);

}  // namespace lc::faultsim
