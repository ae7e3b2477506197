// Whether a Communicator's requests succeed or fail, and what it then tells the user.

#include <utility>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "base/spool.hpp"
#include "runtime/buffer_table.hpp"
#include "runtime/communicator.hpp"
#include "runtime/failure_text.hpp"
#include "runtime/rejoin.hpp"

namespace lc::runtime {

bool Communicator::conclude(const Request& request) {
  if (!request.pending()) return true;
  const Seq seq = request.last_seq;
  if (seq == 0 || completed_ == 0 || queue_[completed_ - 1]->last_seq < seq) return false;
  // In this order: see models/resume.pml.
  const bool undisturbed = process_->watchdog().may_return_success(memory_.ledger());
  const protocol::Outcome* outcome = monitor_->outcome();
  if (outcome == nullptr && !undisturbed) return false;
  if (outcome != nullptr && seq > outcome->given_up_after) {
    fail_all(monotonic_now());
  } else {
    succeed_up_to(seq);
  }
  return true;
}

void Communicator::succeed_up_to(Seq last) {
  for (; completed_ > 0 && queue_.front()->last_seq <= last; --completed_, --unposted_) {
    monitor_->note_success(queue_.front()->last_seq);
    queue_.pop()->state.store(Request::State::kSucceeded, std::memory_order_release);
  }
  if (queue_.empty()) monitor_->note_idle(monotonic_now());
}

void Communicator::follow_outcome(Time now) noexcept {
  retry_on_bad_alloc([&] {
    try {
      while (complete_next(now)) {
      }
    } catch (const Error&) {
      // The system refuses to read the result, so this rank must fail a call that others may
      // complete.
    }
  });
  if (completed_ < queue_.size()) fail_all(now);
}

void Communicator::fail_all(Time now) noexcept {
  const protocol::Outcome& outcome = *monitor_->outcome();
  // One that has succeeded is left here only if this rank could not read its result.
  const auto in_doubt = [&](const Request& request) {
    return request.last_seq != 0 &&
           request.last_seq <= std::max(outcome.last_in_doubt, outcome.last_success);
  };
  succeed_up_to(outcome.given_up_after);
  if (!failure_) {
    if (process_->settings().dump_on_error)
      if_memory_allows([&] { print_to_stderr(dump_locked(now)); });
    retry_on_bad_alloc(
        [&] { named_.assign(outcome.complaint.blamed.begin(), outcome.complaint.blamed.end()); });
    monitor_->note_failure(queue_.front()->last_seq);
    // The last barrier may only have met a peer's orderly end.
    if (queue_.front()->call.kind != protocol::Kind::kFree) note_loss_in(*process_);
    // If the barrier that opens the communicator fails, the first call that fails is the first.
    const uint64_t first = std::max<uint64_t>(1, queue_.front()->number);
    const bool doubt = in_doubt(*queue_.front());
    // What the others have agreed on is not the failure of a call that they may have completed.
    failure_ =
        outcome.agreed && !doubt
            ? lc_failure{outcome.complaint.cause, first, false, true, named_.data(), named_.size()}
            : lc_failure{LC_CAUSE_LOST, first, doubt};
  }
  if (player_) process_->engine().players().give_up(*player_);
  in_flight_.clear();
  input_guard_.forget_all();
  completed_ = unposted_ = delivered_ = 0;
  while (!queue_.empty()) {
    Request* request = queue_.pop();
    if (request->read_in_place) memory_.await_engines_sum();
    buffer_table::remove(*request);
    if_memory_allows([&] {
      request->error = describe_failure(*process_, *group_, *request, outcome, in_doubt(*request));
      if (first_error_.empty()) first_error_ = request->error;
    });
    // It had committed here, but its user was never told, and so would never release the result.
    if (request->shared_result != nullptr && request->ready && request->number > awaited_locally_) {
      const void* result = std::exchange(*request->shared_result, nullptr);
      if_memory_allows([&] { copier_.release(result); });
    }
    if (!request->internal) history_.note_ended(request->number, false, now);
    request->failure_told = failure_told_;
    request->state.store(Request::State::kFailed, std::memory_order_release);
  }
}

const protocol::Outcome* Communicator::outcome() {
  const auto known = [&] { return monitor_->outcome() != nullptr; };
  if (!known() && !memory_.ledger().frozen()) return nullptr;
  while (!known()) memory_.header().wait_queue.sleep_unless(known, kLongestSleep);
  return monitor_->outcome();
}

lc_failure Communicator::failure() {
  const std::lock_guard lock(mutex_);
  return failure_.value_or(lc_failure{});
}

lc_suspicion Communicator::suspicion() {
  const std::lock_guard lock(mutex_);
  if (!failure_ || failure_->agreed != 0) return {};
  return {monitor_->outcome()->complaint.cause, named_.data(), named_.size()};
}

}  // namespace lc::runtime
