// For callers whose buffers last only as long as one call: a started request changes its own.

#include "runtime/communicator.hpp"

namespace lc::runtime {

namespace {

ByteView input_of(const Request& request) {
  return {request.in, request.given.count * sum::element_bytes(request.call.reduction().type)};
}

bool overlap(ByteView a, ByteView b) {
  return std::less()(a.data(), b.data() + b.size()) && std::less()(b.data(), a.data() + a.size());
}

void copy_private_input(Request& request, const shm::Heap& heap) {
  std::vector<std::byte>& kept = request.kept_input;
  const auto keep = [&](ByteView bytes) {
    if (heap.offset_of(bytes)) return bytes.data();
    kept.insert(kept.end(), bytes.begin(), bytes.end());
    return std::as_const(kept).data() + kept.size() - bytes.size();
  };
  uint64_t sent_bytes = 0;
  for (const lc_tagged_send& send : request.sends) sent_bytes += send.bytes;
  kept.reserve(sent_bytes);  // So that no block moves once it is kept.
  for (lc_tagged_send& send : request.sends)
    send.data = keep({static_cast<const std::byte*>(send.data), send.bytes});
  if (request.in) request.in = keep(input_of(request));
}

}  // namespace

// Posting reads a private input that may go to its end, so only the backlog needs a copy.
void Communicator::keep_input(Request& request) noexcept {
  try {
    const std::lock_guard lock(mutex_);
    if (request.pending() && request.last_seq == 0) copy_private_input(request, process_->heap());
  } catch (const std::bad_alloc& error) {
    abort(error);
    wait(request);
  }
}

bool Communicator::move_output(Request& request, const std::byte* from, std::span<std::byte> to) {
  const std::lock_guard lock(mutex_);
  request.output_may_move = false;
  if (!request.pending() || request.ready) return false;

  uint64_t unwritten_elements = 0;
  for (size_t i = delivered_; i < in_flight_.size(); ++i) {
    const Posted& posted = in_flight_[i];
    if (posted.request == &request && posted.copied_pieces == 0)
      unwritten_elements += posted.operation.count;
  }
  if (unwritten_elements < request.next_element) return false;

  // Of the inputs that may go, only library buffers are still read where the program has them.
  const auto reads_there = [&](const Request* other) {
    const bool in_place = other == &request && request.in == to.data() &&
                          request.call.kind == protocol::Kind::kAllreduce;
    return other->in && !in_place && overlap(input_of(*other), to) &&
           (!other->input_may_go || process_->heap().offset_of(input_of(*other)));
  };
  for (size_t i = 0; i < queue_.size(); ++i) {
    if (reads_there(queue_[i])) return false;
  }

  if (request.out) request.out = to.data();
  for (lc_tagged_receive& receive : request.receives)
    receive.data = to.data() + (static_cast<const std::byte*>(receive.data) - from);
  return true;
}

}  // namespace lc::runtime
