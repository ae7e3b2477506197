#include "work.hpp"

#include <c10/util/ScopeExit.h>

#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>

#include "latecomer/extension.h"

namespace lc::pytorch {

namespace {

// A call with no place for its request is refused, and so takes a collective's place.
void refuse(lc_comm* comm) { lc_ibarrier(comm, nullptr); }

bool was_aborted(lc_comm* comm) {
  lc_failure failure{};
  return lc_comm_failure(comm, &failure) == LC_OK && failure.cause == LC_CAUSE_ABORTED;
}

}  // namespace

Work::Work(std::shared_ptr<Gate> gate, const Description& description,
           std::unique_ptr<Collective> collective, Tensors outputs)
    : ListedWork(-1, description.type, description.title, outputs),
      gate_(std::move(gate)),
      is_registered_(c10d::allow_inflight_collective_as_graph_input()),
      description_(description),
      collective_(std::move(collective)),
      outputs_(std::move(outputs)),
      future_(c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors())) {}

void Work::take_turn(bool blocks, Signals signals) {
  // The record lies in the profile's memory, which may be freed once the call has returned.
  const auto record = c10::make_scope_exit([end = std::exchange(recordFunctionEndCallback_, {})] {
    if (end) end();
  });
  const auto self = c10::intrusive_ptr<Work>::reclaim_copy(this);
  const bool owes_copy = collective_ && collective_->owes_copy_of_inputs();
  gate_->add({std::make_shared<c10::intrusive_ptr<Work>>(self), this}, blocks);
  if (blocks || (owes_copy && !gate_->release_inputs(*this, [&] { collective_->read_inputs(); })))
    gate_->wait_for_python([&] { gate_->wait_for(*this, signals); });
  if (was_refused_) throw gate_->error_of(status_, error_text_, description_.number);
}

// One of the group's callbacks cannot wait for another.
std::shared_ptr<Turn> Work::open_callback() const {
  std::shared_ptr<Turn> callback =
      gate_->is_own_thread() ? nullptr : sequel_->last_callback.load().lock();
  return callback && !callback->has_ended() ? callback : nullptr;
}

bool Work::isCompleted() {
  if (!future_->completed() || open_callback()) return false;
  gate_->note_seen(position());
  return true;
}

void Work::wait_for_python(Milliseconds timeout) {
  gate_->wait_for_python([&] {
    wait_with(Signals::kHandled, timeout);
    run_signal_handlers();  // Or one would raise in the caller's next line.
  });
}

bool Work::wait_with(Signals signals, Milliseconds timeout) {
  const std::shared_ptr<Turn> callback = open_callback();
  const Turn& last = callback ? *callback : *this;
  if (!last.has_ended() && !(gate_->is_own_thread() && isCompleted())) {
    const WithoutGil without_gil;
    const auto limit = timeout > kNoTimeout ? Clock::now() + timeout : Clock::time_point::max();
    if (!gate_->wait_for(last, signals, limit)) {
      throw Error(Error::kTimeout, c10::str("the collective has not completed within ",
                                            timeout.count() / 1e3, " s, and goes on"));
    }
  }
  gate_->note_seen(position());
  return c10d::Work::wait(kNoTimeout);
}

// PyTorch would keep the tensors for good, if the wait came outside the mode that registers them.
void Work::synchronize() {
  if (is_registered_) c10d::unregister_work(c10::intrusive_ptr<Work>::reclaim_copy(this));
}

Tensors Work::result() {
  wait(kNoTimeout);
  return outputs_;
}

void Work::issue(const Place& place) noexcept try {
  lc_comm* comm = gate_->comm();
  if (!collective_) return refuse(comm);
  const std::vector<Collective::Call>& calls = collective_->prepare();
  place_ = place;
  place_.set_kind(description_.title + std::to_string(calls.size()));
  auto& words = place_.words();
  lc_request* comparison = nullptr;
  succeeded(
      lc_iallreduce(comm, words.data(), words.data(), words.size(), LC_INT64, LC_MAX, &comparison));
  if (comparison) requests_.push_back(comparison);
  for (auto call = calls.begin(); call != calls.end() && status_ == LC_OK; ++call) {
    lc_request* request = nullptr;
    if (succeeded((*call)(comm, &request))) requests_.push_back(request);
  }
  was_refused_ = status_ == LC_ERR_ARGUMENT;
} catch (...) {
  obstacle_ = std::current_exception();
  refuse(gate_->comm());  // Or the next collective would take this one's place.
}

void Work::turn_away(const Error& reason) noexcept { obstacle_ = std::make_exception_ptr(reason); }

// Requests end in order, and a failure ends them all.
bool Work::await(Clock::duration patience) noexcept {
  if (requests_.empty()) return true;
  const Clock::time_point start = Clock::now();
  const double patience_s = std::chrono::duration<double>(patience).count();
  int is_done = 0;
  const lc_status last =
      lc_wait_for(&requests_.back(), gate_->is_exiting() ? 0 : patience_s, &is_done);
  if (!succeeded(last) || is_done) {
    is_compared_ = requests_.size() > 1 && succeeded(lc_wait(&requests_.front()));
    succeeded(lc_wait_all(requests_.size(), requests_.data()));
    requests_.clear();
    return true;
  }
  enforce_timeout(Clock::now() - start);
  return gate_->is_exiting();
}

// A wait that lasts far longer than it should was a pause of this rank, perhaps with the whole job.
void Work::enforce_timeout(Clock::duration waited) {
  waited_ += std::min(waited, 2 * kLongestWait);
  if (description_.timeout > kNoTimeout && waited_ >= description_.timeout)
    lc_declare_overdue(requests_.back());
}

bool Work::succeeded(lc_status status) {
  if (status != LC_OK && status_ == LC_OK) {
    status_ = status;
    error_text_ = lc_last_error();
  }
  return status == LC_OK;
}

void Work::end() noexcept {
  std::exception_ptr error;
  try {
    conclude();
  } catch (...) {
    error = std::current_exception();
  }
  gate_->collective_has_ended(*this);
  if (requests_.empty()) {
    collective_.reset();
  } else {
    c10::raw::intrusive_ptr::incref(static_cast<c10d::Work*>(this));  // The library still writes.
  }
  finish(error);
  error ? future_->setError(error) : future_->markCompleted(outputs_);
}

void Work::conclude() {
  if (obstacle_) std::rethrow_exception(obstacle_);
  if (status_ != LC_OK || !requests_.empty()) {
    if (const std::optional<Error> reason = gate_->reason_for_stop()) throw *reason;
    // A rank with fewer calls is the first to see that, and aborts to end this one's wait.
    if (is_compared_ && place_.kinds_differ() && was_aborted(gate_->comm()))
      gate_->require_same_places(place_, description_.origin);
    throw gate_->error_of(status_, error_text_, description_.number);
  }
  if (!collective_) return;
  gate_->require_same_places(place_, description_.origin);
  if (const auto messages = place_.follows_a_message() ? description_.messages.lock() : nullptr)
    messages->deliver_all_that_was_sent();
  collective_->put_outputs_in_place();
}

}  // namespace lc::pytorch
