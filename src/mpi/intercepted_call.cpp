#include "mpi/intercepted_call.hpp"

#include "base/float_traps.hpp"
#include "mpi/wait_clock.hpp"

namespace lc::mpi {

InterceptedCall::InterceptedCall(Call call, MPI_Comm comm, MPI_Request* request,
                                 TypeAndOp type_and_op)
    : call_(call), request_(request), type_and_op_(type_and_op) {
  if (!session_ || comm == MPI_COMM_NULL) return;
  comm_ = &session_->directory().find(comm);
  const Disposition disposition = (*comm_)->disposition();
  require(disposition == Disposition::kTaken || (*comm_)->awaits_set_up(), disposition);
}

bool InterceptedCall::require(bool condition, Disposition otherwise) {
  if (open() && !condition) {
    count(otherwise);
    comm_ = nullptr;
  }
  return open();
}

bool InterceptedCall::accept(int64_t bytes) {
  if (!open()) return false;
  const Case shape = comm().on_one_node() ? Case::kOneNode : Case::kSeveralNodes;
  const Disposition chosen =
      session_->choice().disposition(call_, exact_sum_ ? Case::kExactSum : shape, bytes);
  // Setting up waits for the other ranks, which a nonblocking call must not do. A barrier does it
  // even if it is passed on, for the sake of the nonblocking sums that may follow.
  if (!request_ && (chosen == Disposition::kTaken || call_ == Call::kBarrier)) comm().set_up();
  if (!require(chosen == Disposition::kTaken, chosen)) return false;
  // MPI would round a sum, so that is accepted in order to fail. Other calls get the same from MPI.
  const Disposition found = comm().disposition();
  const bool must_fail = exact_sum_ && found == Disposition::kSetUpFailed;
  if (!require(found == Disposition::kTaken || must_fail, found)) return false;
  count(Disposition::kTaken);
  // As MPI's own call would. The rank that comes last never waits, and so never gets to the hook.
  session_->keep_mpi_moving();
  if (const Duration waited = wait_clock.take(); waited > Duration(0)) {
    const MaskedFloatTraps masked;
    lc_note_wait(session_->world(), std::chrono::duration<double>(waited).count());
  }
  return true;
}

void InterceptedCall::count(Disposition disposition) const {
  CallCounts* call_counts = session_->call_counts();
  if (!call_counts) return;
  // In the last two cases, the handles may be anything.
  const bool named = disposition != Disposition::kTaken && disposition != Disposition::kInvalid &&
                     disposition != Disposition::kForeignComm;
  call_counts->count(call_, request_ != nullptr, disposition, named ? type_and_op_.describe() : "");
}

}  // namespace lc::mpi
