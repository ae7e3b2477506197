// The rule for the program's memory: where one open request writes what another reads or writes,
// the result is that of the order of issue. Requests are posted and delivered in that order. So it
// is enough that one which reads an earlier one's output is not posted, and one which writes into
// an earlier one's buffer copies nothing ahead, until all before it have been delivered.
//
// Communicators have no order among them, and a rank that waited for one might never get to the
// other. So there such a call is refused.

#include "runtime/arguments.hpp"
#include "runtime/buffer_table.hpp"
#include "runtime/communicator.hpp"
#include "runtime/queued_input.hpp"

namespace lc::runtime {

void Communicator::check_buffers(const Request& request) const {
  require(!buffer_table::uses_of_inputs(request, this).others.written,
          "an open request of another communicator writes the input: wait for that one first");
  require(!buffer_table::uses_of_outputs(request, this).others,
          "an open request of another communicator reads or writes the output: wait for that one "
          "first");
}

void Communicator::note_call_in_preparation() {
  const std::lock_guard lock(mutex_);
  stager_.note_held_back(queue_.size() - unposted_ + 1);
}

void Communicator::take_buffers(Request& request) {
  request.reads_earlier_output = buffer_table::uses_of_inputs(request, this).own.written;
  request.overwrites_earlier = static_cast<bool>(buffer_table::uses_of_outputs(request, this).own);
  if (request.reads_earlier_output && is_left_in_private_memory(request))
    input_guard_.guard(request, group_->members.size());
  buffer_table::add_outputs(request);
}

bool Communicator::is_left_in_private_memory(const Request& request) const {
  const bool outlasts_its_call = !request.blocks || request.may_be_left;
  return request.input_may_go ||
         (outlasts_its_call && !process_->heap().offset_of(request.input()));
}

// Whatever this rank may do next, what it gives is the input that the start was given. The
// exception is a library buffer, which the program has chosen to have read where it lies.
void Communicator::protect_unread_input(Request& request) noexcept {
  if (!request.pending() || (request.last_seq != 0 && !request.read_in_place)) return;
  if (request.stages && !request.stages->input_is_due) return;
  try {
    if (!request.reads_earlier_output && is_left_in_private_memory(request)) {
      if (request.input_may_go || request.call.kind == protocol::Kind::kHalo)
        return keep_input(request);
      input_guard_.guard(request, group_->members.size());
    }
    buffer_table::add_inputs(request);
  } catch (const std::exception& error) {
    abort(error);  // Nothing more is posted.
  }
}

bool Communicator::copy_ahead() {
  for (size_t i = delivered_; i < in_flight_.size(); ++i) {
    const Request& request = *in_flight_[i].request;
    const bool too_early = request.overwrites_earlier && &request != in_flight_[delivered_].request;
    if (!too_early && !request.output_may_move && copier_.copy_ahead(in_flight_[i])) return true;
  }
  return false;
}

bool Communicator::move_output(Request& request, const std::byte* from, std::span<std::byte> to) {
  const std::lock_guard lock(mutex_);
  request.output_may_move = false;
  if (!request.pending() || request.ready || request.stages) return false;

  uint64_t unwritten_elements = 0;
  for (size_t i = delivered_; i < in_flight_.size(); ++i) {
    const Posted& posted = in_flight_[i];
    if (posted.request != &request) continue;
    if (posted.copied_pieces > 0) return false;
    unwritten_elements += posted.operation.count;
  }
  if (unwritten_elements < request.next_element) return false;

  const bool in_place = request.in == to.data() && request.call.kind == protocol::Kind::kAllreduce;
  const buffer_table::Use use = buffer_table::uses_of(to, nullptr).others;
  if (use.written || use.readers > (in_place ? request.listed_inputs : 0)) return false;

  // The caller stays until the output is whole, so no later call need know of it.
  buffer_table::remove_outputs(request);
  if (request.out) request.out = to.data();
  for (lc_tagged_receive& receive : request.receives)
    receive.data = to.data() + (static_cast<const std::byte*>(receive.data) - from);
  return true;
}

}  // namespace lc::runtime
