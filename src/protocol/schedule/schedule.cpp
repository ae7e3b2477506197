#include "protocol/schedule/schedule.hpp"

#include "protocol/schedule/butterfly_schedule.hpp"
#include "protocol/schedule/grid_schedule.hpp"

namespace lc::protocol {

bool is_scheduled(Algorithm algorithm, const Operation& operation) {
  // Without an agreement to carry them, small values need a schedule too.
  const bool plain_sum = !is_agreed(algorithm) && operation.call.kind == Kind::kAllreduce;
  return operation.is_bulk() || (plain_sum && operation.count > 0);
}

std::unique_ptr<Schedule> make_schedule(Algorithm algorithm, OpContext& context) {
  const Operation& operation = context.operation();
  if (const Routing* routing = algorithm.routing_of(operation.call))
    return routing->make_schedule(context);
  if (operation.is_butterfly()) return std::make_unique<ButterflySchedule>(context);
  // A commit must need every payload. In a reduce, a result that a sink passed to a substitute
  // would be needed by nobody, and could land in memory that a later operation has.
  const bool adaptive = follows_arrivals(algorithm) && operation.call.kind == Kind::kAllreduce;
  return std::make_unique<GridSchedule>(context, adaptive);
}

}  // namespace lc::protocol
