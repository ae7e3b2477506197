#include "mpi/offer.hpp"

namespace lc::mpi {

Offer::Offer(Call call, MPI_Comm comm, MPI_Request* request) : call_(call), request_(request) {
  if (!session_ || comm == MPI_COMM_NULL) return;
  comm_ = &session_->find(comm);
  const Fate fate = (*comm_)->fate();
  require(fate == Fate::kTaken || fate == Fate::kNotSetUp, fate);
}

bool Offer::require(bool condition, Fate otherwise) {
  if (open() && !condition) {
    session_->tally().count(call_, request_ != nullptr, otherwise);
    comm_ = nullptr;
  }
  return open();
}

bool Offer::accept(int64_t bytes) {
  if (!open() || !require(session_->choice().takes(call_, bytes), Fate::kNotChosen)) return false;
  // Setting up waits for the other ranks, which a nonblocking call must not do.
  if (!request_) comm().set_up();
  if (!require(comm().fate() == Fate::kTaken, comm().fate())) return false;
  session_->tally().count(call_, request_ != nullptr, Fate::kTaken);
  return true;
}

}  // namespace lc::mpi
