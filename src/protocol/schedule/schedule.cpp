#include "protocol/schedule/schedule.hpp"

#include "protocol/schedule/fixed_schedule.hpp"
#include "protocol/schedule/grid_schedule.hpp"
#include "protocol/schedule/straggler_schedule.hpp"

namespace lc::protocol {

bool is_scheduled(Algorithm algorithm, const Operation& operation) {
  // Without an agreement to carry them, small values need a schedule too.
  const bool plain_sum = !is_agreed(algorithm) && operation.call.kind == Kind::kAllreduce;
  return operation.is_bulk() || (plain_sum && operation.count > 0);
}

std::unique_ptr<Schedule> make_schedule(Algorithm algorithm, OpContext& context) {
  const Operation& operation = context.operation();
  const uint32_t nodes = context.layout().node_count();
  const NodeId self = context.self();
  algorithm = algorithm_for(algorithm, operation.call);
  if (algorithm == Algorithm::kBinomial) {
    return std::make_unique<FixedSchedule>(
        context, [&](uint32_t /*piece*/) { return binomial_path(nodes, self); });
  }
  if (const auto butterfly = Butterfly::of(algorithm, nodes, operation)) {
    return std::make_unique<FixedSchedule>(
        context, [&](uint32_t piece) { return butterfly->path(self, piece); });
  }
  if (operation.plan.straggler == self) return std::make_unique<StragglerSchedule>(context);
  return std::make_unique<GridSchedule>(context, follows_arrivals(algorithm));
}

}  // namespace lc::protocol
