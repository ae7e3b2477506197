#include "sim/mpi.hpp"

namespace lc::sim {

void play_on_mpi(Scenario& scenario) {
  constexpr uint32_t kSliceBytes = 512 * kKiB;
  scenario.is_mpi = true;
  scenario.play.baseline = baselines::kHalving.name;
  scenario.play.pacing = "off";
  if (!scenario.play.buffers_given) scenario.play.buffers = workload::Buffers::kPrivate;
  scenario.engine_costs.clear();
  scenario.machine.host.checksum_ns = 0;
  protocol::Tuning& tuning = scenario.choices.tuning;
  tuning.engines = 1;
  if (!std::exchange(tuning.piece_forced, true)) tuning.piece_bytes = kSliceBytes;
}

}  // namespace lc::sim
