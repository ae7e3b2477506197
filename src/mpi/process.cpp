#include "mpi/process.hpp"

#include "base/settings.hpp"

namespace lc::mpi {

void Process::start() {
  const std::lock_guard lock(start_mutex_);
  if (started_) return;
  const Settings settings = read_settings();
  choice_ = Choice::parse(settings.mpi_calls);
  summary_ = settings.mpi_summary;
  recorded_ = !settings.trace_dir.empty();
  if (summary_ || recorded_) Meter::start();
  started_ = true;
}

void Process::agree_on_settings() {
  LC_REAL(Allreduce)
  (MPI_IN_PLACE, &choice_, sizeof choice_ / sizeof(int64_t), MPI_INT64_T, MPI_MAX, MPI_COMM_WORLD);
  std::array wishes{summary_, recorded_};
  LC_REAL(Allreduce)(MPI_IN_PLACE, wishes.data(), wishes.size(), MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  summary_ = wishes[0];
  recorded_ = wishes[1];
  if (summary_) Meter::start();
}

}  // namespace lc::mpi
