#pragma once

#include <deque>

#include "protocol/outbox.hpp"
#include "sim/costs.hpp"
#include "sim/fabric.hpp"
#include "sim/outcome.hpp"
#include "sim/recorder.hpp"
#include "sim/values.hpp"
#include "workload/neighbour_grid.hpp"

namespace lc::sim {

inline constexpr CommId kComm = 1;

// What the nodes of a run share. The protocol sees none of it but the layout. Here and in the
// nodes, steps and times count from the start of the warm-up.
class World {
 public:
  World(const Scenario& run, Fabric::Listener& listener);

  Time now() const { return events.now(); }
  // The workload's, with the machine's jitter.
  Duration compute_time(uint32_t step, Rank rank) const;

  void note_arrival(uint32_t step, Rank rank);
  void note_finish(uint32_t step, Rank rank);
  // A value that a rank has been given, and one that it has been given as a success.
  void note_value(Verdict verdict);
  void note_result(Seq seq, Verdict verdict);
  // Between windows: moves a step that every rank has finished to the outcome, if there is one.
  bool close_step();

  const Scenario& scenario;
  const HostFigures& host;
  const protocol::Algorithm algorithm;
  const protocol::Layout layout;
  const workload::NeighbourGrid neighbours;
  const Program program;
  const Costs costs;
  Values values;
  Events events;
  Fabric fabric;
  Pool<protocol::Parcel> parcels;  // Those in the fabric, by their transfer's tag.
  Outcome outcome;
  std::optional<Recorder> recorder;
  uint32_t ranks_stopped = 0;  // By the end of the workload, an error or a kill.
  Time last_activity{0};       // Of any rank, including the compute that it has begun.

 private:
  struct OpenStep {
    StepOutcome outcome;
    uint32_t finished_ranks = 0;
    Events::Cause cause = 0;  // Of the latest finish.
  };

  OpenStep& open_step(uint32_t step);

  std::deque<OpenStep> open_steps_;  // Those after the outcome's.
};

}  // namespace lc::sim
