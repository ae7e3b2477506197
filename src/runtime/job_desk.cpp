#include "runtime/job_desk.hpp"

#include <utility>

namespace lc::runtime {

using node::JobBoard;

void JobDesk::post(Ticket ticket, sum::Reduction reduction, uint32_t count) {
  const uint32_t place = std::countr_one(occupied_);
  JobBoard::Job& posted = board_.at(place);
  posted.reduction = reduction;
  posted.count = count;
  posted.output = {ticket.output->address, ticket.output->bytes,
                   ticket.job.final ? sum::Form::kRaw : sum::Form::kPartial};
  posted.input_count = 0;
  for (const protocol::Addend& addend : ticket.job.addends) {
    const SharedBlock& block = SharedBlock::of(addend.payload);
    posted.inputs[posted.input_count++] = {block.address, block.bytes, addend.form};
  }
  tickets_[place] = std::move(ticket);
  occupied_ |= JobBoard::bit(place);
  board_.post(place);
}

std::optional<JobDesk::Ticket> JobDesk::collect() {
  if (finished_ == 0 && occupied_ != 0) finished_ = board_.collect();
  if (finished_ == 0) return std::nullopt;
  const uint32_t place = std::countr_zero(finished_);
  finished_ &= ~JobBoard::bit(place);
  occupied_ &= ~JobBoard::bit(place);
  tickets_[place].output->bytes = board_.at(place).output.bytes;
  return std::exchange(tickets_[place], {});
}

}  // namespace lc::runtime
