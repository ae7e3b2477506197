#include "sim/scenario.hpp"

namespace lc::sim {

std::optional<std::string_view> obstacle_to_scripts(const Scenario& scenario) {
  const workload::PlayOptions& play = scenario.play;
  if (scenario.nodes() == 1) return "a single node";
  if (scenario.machine.host.copies_payloads()) return "a machine whose cores copy into sockets";
  if (scenario.workload.ranks_per_node > scenario.machine.host.cores)
    return "more ranks than cores";
  if (scenario.algorithm() != protocol::Algorithm::kLatecomer || scenario.plain_sums)
    return "a baseline, or plain sums";
  if (play.completion == workload::Completion::kLocal || play.parts > 1)
    return "ranks that compute while a call is open";
  if (!play.pacing.empty() || play.victim_pause)
    return "another pacing than its window, or a second communicator";
  if (!scenario.faults.empty()) return "faults";
  if (scenario.recorded_step) return "a step for a record";
  return std::nullopt;
}

}  // namespace lc::sim
