#include "mpi/intercepted_call.hpp"

#include <fmt/format.h>

#include "base/float_traps.hpp"
#include "latecomer/extension.h"
#include "mpi/blocking_call.hpp"
#include "mpi/carried_sum.hpp"

namespace lc::mpi {

InterceptedCall::InterceptedCall(Call call, MPI_Comm comm, MPI_Request* request,
                                 TypeAndOp type_and_op)
    : call_(call), request_(request), type_and_op_(type_and_op) {
  if (!session_ && process_.has_started()) disposition_ = Disposition::kNoWorld;
  if (!session_ || comm == MPI_COMM_NULL) return;
  comm_ = &session_->directory().find(comm);
  const Disposition disposition = (*comm_)->disposition();
  require(disposition == Disposition::kTaken || (*comm_)->awaits_set_up(), disposition);
}

InterceptedCall::InterceptedCall(Call call, const std::shared_ptr<Communicator>& comm,
                                 Disposition disposition, MPI_Request* request,
                                 TypeAndOp type_and_op)
    : call_(call),
      request_(request),
      type_and_op_(type_and_op),
      exact_sum_(true),
      persistent_(true),
      comm_(&comm) {
  require(disposition == Disposition::kTaken, disposition);
}

bool InterceptedCall::require(bool condition, Disposition otherwise) {
  if (open() && !condition) {
    disposition_ = otherwise;
    comm_ = nullptr;
  }
  return open();
}

bool InterceptedCall::accept(int64_t bytes) {
  if (!open()) return false;
  // The communicator of a persistent sum may have been freed, and then cannot tell its shape.
  Case which = Case::kExactSum;
  if (!exact_sum_) which = comm().on_one_node() ? Case::kOneNode : Case::kSeveralNodes;
  const Disposition chosen = process_.choice().disposition(call_, which, bytes);
  // Setting up waits for the other ranks, which a nonblocking call must not do. A barrier does it
  // even if it is passed on, for the sake of the nonblocking sums that may follow.
  const bool is_chosen = chosen == Disposition::kTaken;
  const bool sets_up = !request_ && (is_chosen || call_ == Call::kBarrier);
  if (sets_up) comm().set_up(/*has_deadline=*/is_chosen);
  const Disposition found = comm().disposition();
  const bool fails = comm().set_up_error() && (is_chosen || sets_up);
  if (!fails && (!require(is_chosen, chosen) || !require(found == Disposition::kTaken, found)))
    return false;
  disposition_ = Disposition::kTaken;
  Backlog::enter_agreements_on(comm());
  // The rank that comes last never waits, and so never gets to the hook.
  request_ ? session_->nudge_mpi() : session_->keep_mpi_moving();
  if (const Duration waited = wait_clock.take(); waited > Duration(0)) {
    const MaskedFloatTraps masked;
    lc_note_wait(session_->world(), std::chrono::duration<double>(waited).count());
  }
  if (Meter::is_on()) {
    const Meter::Unseen unseen = Meter::take_unseen();
    lc_note_unseen_bytes(session_->world(), unseen.other_bytes);
    lc_note_unseen_sends(session_->world(), unseen.sends, unseen.sent_bytes);
  }
  return true;
}

// Where the library has a communicator, two of its barriers enclose the sum. After the first, no
// rank waits in MPI for one that never came. After the second, all have their result.
int InterceptedCall::carry_blocking(const FloatSum& sum) const {
  const std::shared_ptr<Communicator> comm = known_as(sum.comm);
  if (comm && comm->disposition() == Disposition::kNotSetUp) comm->set_up(/*has_deadline=*/true);
  if (comm && comm->set_up_error()) return comm->raise(*comm->set_up_error());
  if (!comm || comm->disposition() != Disposition::kTaken)
    return LC_BLOCKING(CarriedSum::run(sum, /*closes=*/true));
  Backlog::enter_agreements_on(*comm);
  const auto barrier = [&] {
    return lc_barrier(comm->library()) == LC_OK ? MPI_SUCCESS
                                                : comm->raise_failure(lc_last_error());
  };
  if (const int code = barrier(); code != MPI_SUCCESS) return code;
  int code = MPI_SUCCESS;
  try {
    code = LC_BLOCKING(CarriedSum::run(sum, /*closes=*/false));
  } catch (const std::exception&) {
    lc_comm_abort(comm->library());
    throw;
  }
  if (code == MPI_SUCCESS) return barrier();
  // Under ULFM, the loss or the revocation reaches the others by itself.
  if (!Ulfm::is_on()) lc_comm_abort(comm->library());
  return code;
}

MaybeStatus InterceptedCall::carry(const FloatSum& sum) {
  const Disposition chosen =
      process_.choice().disposition(call_, Case::kExactSum, sum.chosen_bytes);
  carried_ = chosen == Disposition::kTaken;
  if (!carried_) {
    disposition_ = chosen;
    return std::nullopt;
  }
  try {
    if (!request_) return carry_blocking(sum);
    *request_ = MPI_REQUEST_NULL;
    const std::shared_ptr<Communicator> known = known_as(sum.comm);
    *request_ = process_.requests().start(std::make_shared<CarriedSum>(sum, known), known);
    return MPI_SUCCESS;
  } catch (const std::exception& error) {
    return raise_on(sum.comm, error.what());
  }
}

void InterceptedCall::count() const {
  using enum Disposition;
  const Disposition why = *disposition_;
  std::string detail;
  if (carried_) {
    detail = fmt::format("{}; {}", type_and_op_.describe(), text_of(why));
  } else if (why != kTaken && why != kInvalid && why != kForeignComm && why != kNoWorld) {
    detail = type_and_op_.describe();  // In the last three cases, the handles may be anything.
  }
  process_.call_counts()->count(persistent_ ? persistent_form_of(call_) : call_,
                                request_ && !persistent_, carried_ ? kCarried : why, detail);
}

}  // namespace lc::mpi
