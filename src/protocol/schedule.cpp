#include "protocol/schedule.hpp"

#include "protocol/grid_schedule.hpp"

namespace lc::protocol {

std::optional<Algorithm> baseline_named(std::string_view name) {
  if (name == "grid") return Algorithm::kGrid;
  return std::nullopt;
}

bool is_scheduled(Algorithm algorithm, const Operation& operation) {
  // Without an agreement to ride on, small values need a schedule too.
  const bool plain_sum = is_baseline(algorithm) && operation.call.kind == Kind::kAllreduce;
  return operation.is_bulk() || (plain_sum && operation.count > 0);
}

std::unique_ptr<Schedule> make_schedule(Algorithm algorithm, Channel& channel) {
  const bool adaptive =
      !is_baseline(algorithm) && channel.operation().call.kind == Kind::kAllreduce;
  return std::make_unique<GridSchedule>(channel, adaptive);
}

}  // namespace lc::protocol
