#include "protocol/schedule/straggler_schedule.hpp"

namespace lc::protocol {

StragglerSchedule::StragglerSchedule(OpContext& context)
    : context_(context),
      roots_(context.operation().piece_count(), context.self()),
      results_missing_(context.pieces().size()) {}

void StragglerSchedule::restart() {
  std::ranges::fill(roots_, context_.self());
  sums_.restart();
  results_missing_ = context_.pieces().size();
}

void StragglerSchedule::handle_ahead(uint32_t piece, Addend addend) {
  addend.direct_ranks = 1;
  add(piece, std::move(addend));
}

void StragglerSchedule::handle_message(NodeId from, Message&& message) {
  const auto* others = std::get_if<Contribution>(&message.topic);
  if (!others) return;
  roots_[others->piece] = from;
  add(others->piece, addend_of(*others, std::move(message.payload)));
}

void StragglerSchedule::add(uint32_t piece, Addend addend) {
  const PieceSums::Goal goal{context_.layout().rank_count(), /*final=*/true, /*at_root=*/true};
  sums_.add(piece, goal, std::move(addend));
}

void StragglerSchedule::handle_task_done(const ReduceTask& task, Payload output) {
  sums_.handle_task_done(task, std::move(output));
  const std::optional<Addend> result = sums_.take_complete(task.piece);
  if (!result) return;
  --results_missing_;
  context_.store_result(task.piece, result->payload);
  // Less urgent than the halo, for which the others wait before they report the small values.
  context_.send(roots_[task.piece], Urgency::kContribution,
                Result{task.piece, Result::Duty::kOwner}, result->payload);
}

}  // namespace lc::protocol
