#include "bench/phases.hpp"

#include <fmt/ostream.h>

#include <ostream>

#include "bench/usage.hpp"
#include "workload/output_file.hpp"

namespace lc::bench {

PhaseLog::PhaseLog(uint64_t turns, uint32_t warmup_steps)
    : turns_(turns), warmup_steps_(warmup_steps) {}

void PhaseLog::note(Phase phase) {
  Turn& turn = turns_.at(ended_);
  turn.since_epoch[static_cast<size_t>(phase)] =
      std::chrono::system_clock::now().time_since_epoch();
  if (phase == Phase::kArrived) turn.cpu_at_arrival = cpu_time();
  if (phase != Phase::kVector) return;
  turn.cpu_at_end = cpu_time();
  ++ended_;
}

void PhaseLog::write(const std::filesystem::path& file) const {
  const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  workload::write_file(file, [&](std::ostream& out) {
    out << "step,arrived_s,posted_s,halo_s,scalar_s,vector_s,exchange_cpu_s\n";
    int64_t step = -int64_t{warmup_steps_};
    for (const Turn& turn : turns_) {
      out << step++;
      for (const Duration time : turn.since_epoch)
        out << (time == Duration{} ? "," : fmt::format(",{:.6f}", seconds(time)));
      fmt::print(out, ",{:.6f}\n", seconds(turn.cpu_at_end - turn.cpu_at_arrival));
    }
  });
}

}  // namespace lc::bench
