#pragma once

#include <deque>
#include <mutex>

#include "protocol/flow/outbox.hpp"
#include "sim/data/values.hpp"
#include "sim/host/costs.hpp"
#include "sim/network/fabric.hpp"
#include "sim/node/ledgers.hpp"
#include "sim/results/outcome.hpp"
#include "sim/results/recorder.hpp"
#include "sim/scripts/known_streams.hpp"
#include "workload/neighbour_grid.hpp"

namespace lc::sim {

inline constexpr CommId kComm = 1;

// What the nodes of a run share. The protocol sees none of it but the layout. Here and in the
// nodes, steps and times count from the start of the warm-up.
//
// Nodes run on several threads, in no fixed order. So whatever they change here is their
// partition's own, or is locked and comes out the same in any order.
class World {
 public:
  // One partition's share of the outcome.
  struct alignas(kCacheLineBytes) Totals {
    uint64_t wrong = 0;
    uint64_t inexact = 0;
    Seq last_success = 0;
    Time last_activity{0};
    std::vector<Failure> failures;
    Load load;
  };

  World(const Scenario& run, Fabric::Listener& listener);

  Time now() const { return events.now(); }
  // The workload's, with the machine's jitter.
  Duration compute_time(uint32_t step, Rank rank) const;

  void note_arrival(uint32_t step, Rank rank);
  void note_finish(uint32_t step, Rank rank);
  // A value that a rank has been given, and one that it has been given as a success.
  void note_value(Exactness exactness);
  void note_result(Seq seq, Exactness exactness);
  // Of a rank, including the compute that it has begun.
  void note_activity(Time until);
  Totals& totals() { return totals_[events.partition()]; }

  // The rest are for between windows. This moves a step that every rank has finished to the
  // outcome, if there is one.
  bool close_step();
  Time last_activity() const;
  void start_bursts(Time origin);
  void forget_load();
  void gather_totals();

  const Scenario& scenario;
  const HostFigures& host;
  const protocol::Algorithm algorithm;
  const protocol::Tuning tuning;
  const protocol::Layout layout;
  const uint32_t engines;
  const workload::NeighbourGrid neighbours;
  const Program program;
  const Costs costs;
  const EngineCosts engine_costs;
  Ledgers ledgers;
  KnownStreams streams;
  Values values;
  Events events;
  Fabric fabric;
  Outcome outcome;  // Node 0 alone writes to it.
  std::optional<Recorder> recorder;
  std::optional<Phases> phases;
  Time common_memory_free_at{0};            // Nodes that have one run on one thread.
  std::atomic<uint32_t> ranks_stopped = 0;  // By the end of the workload, an error or a kill.

 private:
  struct OpenStep {
    StepOutcome outcome;
    uint32_t finished_ranks = 0;
    Rank last_to_finish = 0;
    Events::Cause cause = 0;  // Of its finish.
  };

  OpenStep& open_step(uint32_t step);

  std::vector<Totals> totals_;  // By partition.
  std::mutex steps_mutex_;
  std::deque<OpenStep> open_steps_;  // Those after the outcome's.
};

}  // namespace lc::sim
