#pragma once

#include "protocol/outbox.hpp"
#include "sim/costs.hpp"
#include "sim/fabric.hpp"
#include "sim/outcome.hpp"
#include "sim/values.hpp"
#include "workload/neighbour_grid.hpp"

namespace lc::sim {

// What the nodes of a run share. The protocol sees none of it but the layout.
class World {
 public:
  World(const Scenario& run, Fabric::Listener& listener);

  Time now() const { return events.now(); }
  // The workload's, with the machine's jitter.
  Duration compute_time(uint32_t step, Rank rank) const;

  void note_arrival(uint32_t step, Rank rank);
  void note_finish(uint32_t step);
  void note_result(Verdict verdict);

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

 private:
  void end_step();

  // Every rank has finished a step before the last one arrives in the next, or any finishes it.
  Time last_arrival_{0};
  Rank last_rank_ = 0;
  uint32_t finished_ = 0;
};

}  // namespace lc::sim
