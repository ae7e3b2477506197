#include "mpi/ulfm.hpp"

#include "base/clock.hpp"
#include "mpi/group_calls.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/session.hpp"

namespace lc::mpi {

namespace {

// Open MPI 5's numbers, which the mpi.h of the Open MPI 4 that we may be built with lacks.
constexpr int kProcessFailed = 75;
constexpr int kRevoked = 77;

// The library may take 1.85 s of the 2 s to report a loss.
constexpr Duration kLongestWaitForMpi = std::chrono::milliseconds(100);

}  // namespace

bool Ulfm::knows_of_a_loss(MPI_Comm comm) {
  MPI_Group failed = MPI_GROUP_EMPTY;
  int size = 0;
  LC_REAL_NEWER(Comm_get_failed)(comm, &failed);
  PMPI_Group_size(failed, &size);
  if (failed != MPI_GROUP_EMPTY) PMPI_Group_free(&failed);
  return size > 0;
}

void Ulfm::share_losses(MPI_Comm comm) {
  const Unheard unheard(comm);
  int flag = 0;
  if (on) LC_REAL_NEWER(Comm_agree)(comm, &flag);
}

Ulfm::Unheard::Unheard(MPI_Comm comm) : comm_(comm) {
  if (!on) return;
  PMPI_Comm_get_errhandler(comm_, &programs_);
  LC_REAL(Comm_set_errhandler)(comm_, MPI_ERRORS_RETURN);
}

Ulfm::Unheard::~Unheard() {
  if (!on) return;
  LC_REAL(Comm_set_errhandler)(comm_, programs_);
  PMPI_Errhandler_free(&programs_);
}

void Ulfm::detect() {
  if (kOurKind != MpiKind::kOpenMpi) return;
  // A program of sessions has no world, whose attribute would tell.
  const void* enabled = dlsym(RTLD_DEFAULT, "ompi_ftmpi_enabled");
  on = enabled != nullptr && *static_cast<const bool*>(enabled);
}

int Ulfm::code_for(lc_cause cause, MPI_Comm comm) {
  if (cause == LC_CAUSE_ABORTED) {
    if (comm != MPI_COMM_NULL) LC_REAL_NEWER(Comm_revoke)(comm);
    return kRevoked;
  }
  // We may hear of a death first. Of a rank that is frozen or cut off, MPI may never hear.
  const Time limit = monotonic_now() + kLongestWaitForMpi;
  while (comm != MPI_COMM_NULL && !knows_of_a_loss(comm) && monotonic_now() < limit)
    Session::current()->keep_mpi_moving();
  return kProcessFailed;
}

int Ulfm::raise_if_due(MPI_Comm comm, const char* text) {
  if (!Session::current() || LossAlarm::InFileCall::holds) return MPI_SUCCESS;
  static const Time due = monotonic_now() + kLongestWaitForMpi;
  if (knows_of_a_loss(MPI_COMM_WORLD)) note_told();
  if (!untold_loss || monotonic_now() < due) return MPI_SUCCESS;
  int inter = 0;
  PMPI_Comm_test_inter(comm, &inter);
  if (inter == 0 && !LossAlarm::instance().has_lost_any(*members_of(comm))) return MPI_SUCCESS;
  return call_handler(comm, kProcessFailed, text);
}

// Open MPI gives no class if it finds the loss as it begins a later stage of the collective.
int Ulfm::code_for_round(int code) {
  return on && (code < 0 || code == MPI_ERR_OTHER) ? kProcessFailed : code;
}

}  // namespace lc::mpi
