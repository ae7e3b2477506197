#include "protocol/schedule/straggler_schedule.hpp"

namespace lc::protocol {

StragglerSchedule::StragglerSchedule(Channel& channel)
    : channel_(channel),
      grid_(channel.layout().node_count(), channel.operation().plan),
      results_missing_(channel.operation().piece_count()) {}

void StragglerSchedule::handle_ahead(uint32_t piece, Addend addend) {
  addend.direct_ranks = 1;
  add(piece, std::move(addend));
}

void StragglerSchedule::handle_message(NodeId from, Message message) {
  const auto* others = std::get_if<Contribution>(&message.topic);
  if (others && from == grid_.root(others->piece))
    add(others->piece, addend_of(*others, std::move(message.payload)));
}

void StragglerSchedule::add(uint32_t piece, Addend addend) {
  const PieceSums::Goal goal{channel_.layout().rank_count(), /*final=*/true, /*at_root=*/true};
  sums_.add(piece, goal, std::move(addend));
}

void StragglerSchedule::handle_job_done(const Job& job, Payload output) {
  sums_.handle_job_done(job, std::move(output));
  const std::optional<Addend> result = sums_.take_complete(job.piece);
  if (!result) return;
  --results_missing_;
  channel_.store_result(job.piece, result->payload);
  // Less urgent than the halo, for which the others wait before they report the small values.
  channel_.send(grid_.root(job.piece), Urgency::kContribution, Result{job.piece, false},
                result->payload);
}

}  // namespace lc::protocol
