#include "mpi/requests.hpp"

#include <algorithm>
#include <ranges>

#include "mpi/carried_sum.hpp"
#include "mpi/loss_alarm.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/wait_clock.hpp"

namespace lc::mpi {

namespace {

int describe_completion(void* /*pending*/, MPI_Status* status) {
  status->MPI_SOURCE = MPI_ANY_SOURCE;
  status->MPI_TAG = MPI_ANY_TAG;
  PMPI_Status_set_cancelled(status, 0);
  return PMPI_Status_set_elements(status, MPI_BYTE, 0);
}

int ignore_cancel(void* /*pending*/, int /*complete*/) { return MPI_SUCCESS; }

lc_status advance(lc_request*& request, Pending::WaitMode mode) {
  constexpr double kLookPeriodS = 0.01;
  if (mode == Pending::WaitMode::kWait) return lc_wait(&request);
  int done = 0;
  while (mode == Pending::WaitMode::kWaitUntilALoss && !LossAlarm::instance().has_news()) {
    const lc_status status = lc_wait_for(&request, kLookPeriodS, &done);
    if (!request) return status;
  }
  return lc_test(&request, &done);
}

void settle_taken(Pending& pending, Pending::WaitMode mode) {
  const lc_status status = advance(pending.request, mode);
  if (pending.request) return;
  if (status != LC_OK) pending.error = lc_last_error();
  if (auto error = pending.staging.finish(!pending.error)) pending.error = std::move(error);
}

// What is left is the agreement. If that fails, it has the last word.
void conclude_carried(Pending& pending, std::optional<std::string> error) {
  const std::shared_ptr<CarriedSum> sum = std::move(pending.carried);
  if (error) sum->refuse_agreement();
  if (error && sum->may_succeed_elsewhere())
    error->insert(0, "in doubt, since MPI carried this sum, and others may have succeeded: ");
  pending.error = std::move(error);
  pending.request = sum->take_agreement();
}

// After a loss it has the patience of any call of MPI's. The sum may then go on without its
// request.
void test_carried(Pending& pending) {
  CarriedSum& sum = *pending.carried;
  if (pending.programs) pending.programs->pass_revocation_to(pending.carrier);
  Backlog::advance();
  const bool is_ours = !sum.in_backlog;
  if (is_ours) sum.advance(0);
  const LossAlarm& alarm = LossAlarm::instance();
  if (is_ours && sum.has_ended()) {
    pending.mpi_code = sum.mpi_code();
    pending.owes_handler = sum.owes_handler();
    conclude_carried(pending, sum.error());
  } else if (alarm.has_news()) {
    const Time now = monotonic_now();
    pending.gives_up_at = std::min(pending.gives_up_at, now + alarm.patience());
    if (now >= pending.gives_up_at) conclude_carried(pending, alarm.text());
  }
}

void settle_carried(Pending& pending, Pending::WaitMode mode) {
  test_carried(pending);
  if (mode == Pending::WaitMode::kTest) return;
  wait_clock.time([&] {
    while (pending.carried &&
           (mode == Pending::WaitMode::kWait || !LossAlarm::instance().has_news()))
      test_carried(pending);
    return MPI_SUCCESS;
  });
}

}  // namespace

void Pending::settle(WaitMode mode) {
  // An error handler may have jumped out of an earlier wait.
  const User self = forbids_progress ? User::kLooker : User::kWaiter;
  for (User found = User::kNone; !user.compare_exchange_strong(found, self); found = User::kNone) {
    if (self == User::kLooker) return;
    if (found == User::kWaiter) break;
  }
  if (!is_settled()) {
    const Meter::Scope scope(carried ? Route::kCarried : Route::kTaken);
    if (carried) settle_carried(*this, mode);
    if (request) settle_taken(*this, mode);
    if (is_settled()) PMPI_Grequest_complete(handle);
  }
  user.store(User::kNone, std::memory_order_release);
}

int Pending::raise() const {
  if (mpi_code != MPI_SUCCESS && owes_handler)
    return call_handler(programs ? programs->handle_for_errors() : carrier, mpi_code, *error);
  if (mpi_code != MPI_SUCCESS) return mpi_code;
  return comm ? comm->raise_failure(*error) : raise_for_request(carrier, *error);
}

MPI_Request Requests::add(const std::shared_ptr<Pending>& pending) {
  pending->owner = this;
  PMPI_Grequest_start(describe_completion, forget, ignore_cancel, pending.get(), &pending->handle);
  const std::lock_guard lock(mutex_);
  by_handle_[pending->handle] = pending;
  recount();
  return pending->handle;
}

MPI_Request Requests::start(std::shared_ptr<CarriedSum> sum,
                            std::shared_ptr<Communicator> programs) {
  const auto pending = std::make_shared<Pending>();
  pending->comm = sum->agreeing();
  pending->carrier = sum->comm();
  pending->programs = std::move(programs);
  pending->carried = sum;
  const MPI_Request handle = add(pending);
  Backlog::add(std::move(sum), /*at_once=*/has_open_copies_);
  return handle;
}

int Requests::add(const std::shared_ptr<Persistent>& persistent, MPI_Comm comm,
                  MPI_Request* handle) {
  // Not from MPI_PROC_NULL: in MPICH 4.0, the next persistent collective would then never end.
  const int code = LC_REAL(Recv_init)(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, comm, handle);
  if (code != MPI_SUCCESS) return code;
  persistent->comm = comm;
  const std::lock_guard lock(mutex_);
  const bool is_new = persistent_.emplace(*handle, persistent).second;
  LC_CHECK(is_new);
  has_persistent_ = true;
  recount();
  return code;
}

std::shared_ptr<Persistent> Requests::find_persistent(MPI_Request handle) {
  if (!has_persistent_) return nullptr;
  const std::lock_guard lock(mutex_);
  const auto entry = persistent_.find(handle);
  return entry == persistent_.end() ? nullptr : entry->second;
}

std::shared_ptr<Persistent> Requests::remove_persistent(MPI_Request handle) {
  if (!has_persistent_ && !Meter::is_on()) return nullptr;
  const std::lock_guard lock(mutex_);
  sent_bytes_.erase(handle);
  const auto entry = persistent_.extract(handle);
  has_persistent_ = !persistent_.empty();
  recount();
  return entry ? entry.mapped() : nullptr;
}

int Requests::forget(void* pending) {
  Requests& self = *static_cast<Pending*>(pending)->owner;
  decltype(by_handle_)::node_type entry;  // To be destroyed outside the lock.
  const std::lock_guard lock(self.mutex_);
  entry = self.by_handle_.extract(static_cast<Pending*>(pending)->handle);
  self.recount();
  return MPI_SUCCESS;
}

void Requests::add_polled_request(MPI_Request handle) {
  const std::lock_guard lock(mutex_);
  polled_requests_.insert(handle);
  recount();
}

// MPICH's copies keep their place in the parent's order.
void Requests::add_copy(MPI_Request handle, MPI_Comm parent) {
  if (kOurKind == MpiKind::kMpich) return;
  const std::lock_guard lock(mutex_);
  copies_.emplace(handle, Copy{parent});
  recount();
}

void Requests::finish_copies(MPI_Comm parent) {
  constexpr Duration kPatience = std::chrono::seconds(2);
  const Time limit = parent == MPI_COMM_NULL ? monotonic_now() + kPatience : kNever;
  std::vector<MPI_Request> handles;
  std::unique_lock lock(mutex_);
  for (auto& [handle, copy] : copies_) {
    if (parent == MPI_COMM_NULL ? !std::exchange(copy.was_awaited, true) : copy.parent == parent)
      handles.push_back(handle);
  }
  lock.unlock();
  for (const MPI_Request handle : handles) {
    for (int done = 0; done == 0 && monotonic_now() < limit;) {
      if (LC_REAL(Request_get_status)(handle, &done, MPI_STATUS_IGNORE) != MPI_SUCCESS) break;
    }
  }
}

void Requests::add_persistent_send(MPI_Request handle, int64_t bytes) {
  const std::lock_guard lock(mutex_);
  sent_bytes_[handle] = bytes;
}

int64_t Requests::bytes_sent_by(std::span<const MPI_Request> handles) {
  const std::lock_guard lock(mutex_);
  int64_t bytes = 0;
  for (const MPI_Request handle : handles) {
    if (const auto found = sent_bytes_.find(handle); found != sent_bytes_.end())
      bytes += found->second;
  }
  return bytes;
}

Batch::Batch(Requests& requests, int count, MPI_Request* handles, bool advances)
    : requests_(&requests), handles_(handles, handles ? std::max(count, 0) : 0) {
  if (advances) Backlog::advance();
  if (requests.count_ == 0) return;
  const std::lock_guard lock(requests.mutex_);
  for (int index = 0; index < std::ssize(handles_); ++index) {
    MPI_Request& handle = handles_[index];
    const auto kept = requests.persistent_.find(handle);
    if (kept != requests.persistent_.end() && kept->second->started != MPI_REQUEST_NULL)
      replaced_.push_back({index, std::exchange(handle, kept->second->started), kept->second});
    if (const auto ours = requests.by_handle_.find(handle); ours != requests.by_handle_.end())
      members_.emplace_back(index, ours->second);
    else if (requests.polled_requests_.contains(handle))
      polled_.emplace_back(index, handle);
    else if (requests.copies_.contains(handle))
      copies_.emplace_back(index, handle);
    if (const auto tested = requests.tested_since_.extract(handle))
      tested_since_ = std::min(tested_since_, tested.mapped());
  }
  requests.recount();
}

Batch::~Batch() {
  for (const auto& [index, handle, persistent] : replaced_)
    persistent->started = std::exchange(handles_[index], handle);
  const auto drop_ended = [&](const auto& seen, auto& known) {
    for (const auto& [index, handle] : seen) {
      if (handles_[index] != MPI_REQUEST_NULL) continue;
      const std::lock_guard lock(requests_->mutex_);
      known.extract(handle);
      requests_->recount();
    }
  };
  drop_ended(polled_, requests_->polled_requests_);
  drop_ended(copies_, requests_->copies_);
}

bool Batch::is_all_ours() const {
  return !empty() && std::ssize(members_) + std::ranges::count(handles_, MPI_REQUEST_NULL) >=
                         std::ssize(handles_);
}

std::vector<int> Batch::polled_requests() const {
  const auto indices = polled_ | std::views::keys;
  return {indices.begin(), indices.end()};
}

std::vector<int> Batch::other_requests() const {
  std::vector<int> indices;
  for (int index = 0; index < std::ssize(handles_); ++index) {
    if (!std::ranges::binary_search(members_ | std::views::keys, index)) indices.push_back(index);
  }
  return indices;
}

bool Batch::is_settled() const {
  return std::ranges::all_of(members_ | std::views::values, &Pending::is_settled);
}

bool Batch::has_failure() const {
  return std::ranges::any_of(members_,
                             [](const auto& member) { return member.second->error.has_value(); });
}

bool Batch::has_been_tested_for(Duration patience) const {
  const Time now = monotonic_now();
  const Time since = std::min(tested_since_, now);
  if (now - since >= patience) return true;
  const std::lock_guard lock(requests_->mutex_);
  for (const MPI_Request handle : handles_) {
    if (handle != MPI_REQUEST_NULL) requests_->tested_since_[handle] = since;
  }
  requests_->recount();
  return false;
}

// Backwards, as in lc_wait_all.
void Batch::settle(Pending::WaitMode mode) {
  for (const auto& [index, pending] : members_ | std::views::reverse) pending->settle(mode);
}

int Batch::conclude_one(int code) const {
  for (const auto& [index, pending] : members_) {
    if (handles_[index] == MPI_REQUEST_NULL && pending->error) return pending->raise();
  }
  return code;
}

int Batch::conclude_many(int code, int completed, const int* indices, MPI_Status* statuses) const {
  const bool reports = statuses != MPI_STATUSES_IGNORE;
  for (const auto& [index, pending] : members_) {
    if (handles_[index] != MPI_REQUEST_NULL || !pending->error) continue;
    // MPI fills in these fields only when it has an error to report itself.
    for (int i = 0; reports && code == MPI_SUCCESS && i < completed; ++i)
      statuses[i].MPI_ERROR = MPI_SUCCESS;
    code = MPI_ERR_IN_STATUS;
    const int error = pending->raise();
    const int place = indices ? std::find(indices, indices + completed, index) - indices : index;
    if (reports) statuses[place].MPI_ERROR = error;
  }
  return code;
}

int Batch::conclude_kept(int code) const {
  for (const auto& [index, pending] : members_) {
    if (pending->error) return pending->raise();
  }
  return code;
}

}  // namespace lc::mpi
