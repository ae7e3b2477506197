#include "mpi/offer.hpp"

namespace lc::mpi {

Offer::Offer(Call call, MPI_Comm comm, MPI_Request* request, Subject subject)
    : call_(call), request_(request), subject_(subject) {
  if (!session_ || comm == MPI_COMM_NULL) return;
  comm_ = &session_->find(comm);
  const Fate fate = (*comm_)->fate();
  require(fate == Fate::kTaken || fate == Fate::kNotSetUp, fate);
}

bool Offer::require(bool condition, Fate otherwise) {
  if (open() && !condition) {
    count(otherwise);
    comm_ = nullptr;
  }
  return open();
}

bool Offer::accept(int64_t bytes) {
  if (!open()) return false;
  const Case shape = comm().on_one_node() ? Case::kOneNode : Case::kSeveralNodes;
  const Fate chosen = session_->choice().fate(call_, exact_sum_ ? Case::kExactSum : shape, bytes);
  // Setting up waits for the other ranks, which a nonblocking call must not do. A barrier does it
  // even if it is passed on, for the sake of the nonblocking sums that may follow.
  if (!request_ && (chosen == Fate::kTaken || call_ == Call::kBarrier)) comm().set_up();
  if (!require(chosen == Fate::kTaken, chosen)) return false;
  if (!require(comm().fate() == Fate::kTaken, comm().fate())) return false;
  count(Fate::kTaken);
  return true;
}

void Offer::count(Fate fate) const {
  Tally* tally = session_->tally();
  if (!tally) return;
  // In the last two cases, the handles may be anything.
  const bool named = fate != Fate::kTaken && fate != Fate::kInvalid && fate != Fate::kForeignComm;
  tally->count(call_, request_ != nullptr, fate, named ? subject_.describe() : "");
}

}  // namespace lc::mpi
