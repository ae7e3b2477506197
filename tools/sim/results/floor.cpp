#include "sim/results/floor.hpp"

namespace lc::sim {
namespace {

Duration vector_time(const Scenario& scenario) {
  const FabricFigures& fabric = scenario.machine.fabric;
  return fabric.link.time_for(fabric.wire_bytes(scenario.workload.vector_bytes + sizeof(double)));
}

Duration head_start(const workload::Workload& workload, uint32_t step) {
  const auto late = workload.late_in(step);
  const bool all_late = late.size() == workload.ranks;
  const Duration least =
      all_late ? std::ranges::min(late, {}, &workload::Lateness::late).late : Duration::zero();
  return workload.worst_lateness(step) - least;
}

}  // namespace

Duration floor_of(const Scenario& scenario, uint32_t step) {
  const auto& [fabric, host] = scenario.machine;
  const uint32_t nodes = scenario.nodes();
  if (nodes == 1) return host.memory.time_for(2.0 * scenario.workload.vector_bytes);

  const Duration one = vector_time(scenario);
  const Duration all = 2 * one * (nodes - 1) / nodes - head_start(scenario.workload, step);
  const Duration farthest =
      nodes > fabric.nodes_per_leaf ? fabric.cross_leaf_latency : fabric.same_leaf_latency;
  return std::max(one + farthest, all + fabric.same_leaf_latency);
}

Duration floor_in_bursts(const Scenario& scenario, const Fabric& fabric, Time last_arrival) {
  const uint32_t nodes = scenario.nodes();
  const Duration one = vector_time(scenario);
  Time end = last_arrival;
  for (NodeId node = 0; node < nodes && nodes > 1; ++node) {
    end = std::max(end, fabric.spare(node).finish(last_arrival, one));
  }
  return end - last_arrival;
}

}  // namespace lc::sim
