#include "mpi/process.hpp"

#include "base/settings.hpp"

namespace lc::mpi {

void Process::start() {
  const std::lock_guard lock(start_mutex_);
  if (started_) return;
  const Settings settings = read_settings();
  choice_ = Choice::parse(settings.mpi_calls);
  summary_ = settings.mpi_summary;
  if (summary_ || !settings.trace_dir.empty()) Meter::start();
  started_ = true;
}

void Process::agree_on_settings() {
  LC_REAL(Allreduce)
  (MPI_IN_PLACE, &choice_, sizeof choice_ / sizeof(int64_t), MPI_INT64_T, MPI_MAX, MPI_COMM_WORLD);
  LC_REAL(Allreduce)(MPI_IN_PLACE, &summary_, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  if (summary_) Meter::start();
}

}  // namespace lc::mpi
