#include "mpi/lookouts.hpp"

#include <list>
#include <mutex>

#include "mpi/loss_alarm.hpp"
#include "mpi/session.hpp"

namespace lc::mpi {

namespace {

// Each has threads and sockets of its own.
constexpr size_t kMostLookouts = 8;

struct Lookout {
  Lookout(lc_comm* joined, MPI_Group foreign) : comm(joined), others(foreign) {}

  lc_comm* comm;
  MPI_Group others;  // The ranks of another job.
  std::atomic<bool> was_aborted = false;
};

struct Lookouts {
  std::mutex mutex;
  std::list<Lookout> open;
  size_t starting = 0;
};

// Never destroyed: a program may finalize in a handler that runs at its exit.
Lookouts& lookouts() {
  static auto* const only = new Lookouts;
  return *only;
}

template <typename Condition>
void end_if(Condition ends) {
  const std::lock_guard lock(lookouts().mutex);
  lookouts().open.remove_if([&](Lookout& lookout) {
    if (!ends(lookout)) return false;
    lc_comm_on_failure(lookout.comm, nullptr, nullptr);
    lc_comm_abort(lookout.comm);
    lc_comm_free(lookout.comm);
    if (lookout.others != MPI_GROUP_NULL) PMPI_Group_free(&lookout.others);
    return true;
  });
}

void on_failure(lc_cause cause, const char* text, void* lookout) {
  if (cause == LC_CAUSE_LOST) return LossAlarm::instance().sound(text);
  static_cast<Lookout*>(lookout)->was_aborted = true;
}

// Unless a rank has `most` already. Takes `others` over.
void open(MPI_Comm comm, size_t most, MPI_Group others) {
  end_if([](const Lookout& lookout) { return lookout.was_aborted.load(); });
  std::unique_lock lock(lookouts().mutex);
  int has_room = lookouts().open.size() + lookouts().starting++ < most ? 1 : 0;
  lock.unlock();
  const int code = LC_REAL(Allreduce)(MPI_IN_PLACE, &has_room, 1, MPI_INT, MPI_MIN, comm);
  lc_comm* joined = nullptr;
  if (code == MPI_SUCCESS && has_room != 0)
    joined = join_library(
        comm, [](void*) {}, nullptr);
  lock.lock();
  --lookouts().starting;
  if (joined) {
    lc_comm_on_failure(joined, on_failure, &lookouts().open.emplace_back(joined, others));
  } else if (others != MPI_GROUP_NULL) {
    PMPI_Group_free(&others);
  }
}

bool has_any_of(MPI_Group others, MPI_Comm comm, int (*group_of)(MPI_Comm, MPI_Group*)) {
  MPI_Group members = MPI_GROUP_NULL;
  MPI_Group common = MPI_GROUP_EMPTY;
  int size = 0;
  group_of(comm, &members);
  PMPI_Group_intersection(members, others, &common);
  PMPI_Group_size(common, &size);
  PMPI_Group_free(&members);
  if (common != MPI_GROUP_EMPTY) PMPI_Group_free(&common);
  return size > 0;
}

}  // namespace

void look_out_across(MPI_Comm spawned) {
  if (spawned == MPI_COMM_NULL || !Process::instance().has_started() || Ulfm::is_on()) return;
  MPI_Comm parents = MPI_COMM_NULL;
  MPI_Comm all = MPI_COMM_NULL;
  PMPI_Comm_get_parent(&parents);
  if (LC_REAL(Intercomm_merge)(spawned, spawned == parents ? 1 : 0, &all) != MPI_SUCCESS) return;
  MPI_Group others = MPI_GROUP_NULL;
  PMPI_Comm_remote_group(spawned, &others);
  open(all, kMostLookouts, others);
  LC_REAL(Comm_free)(&all);
}

void look_out_in_session(MPI_Comm comm, int job_size) {
  int size = 0;
  if (comm != MPI_COMM_NULL) PMPI_Comm_size(comm, &size);
  if (size > 1 && origin_of(comm).of_a_session)
    open(comm, size == job_size && !Session::current() ? 1 : 0, MPI_GROUP_NULL);
}

void end_lookouts() {
  end_if([](const Lookout&) { return true; });
}

void end_lookouts_with(MPI_Comm comm) {
  end_if([&](const Lookout& lookout) {
    int inter = 0;
    if (lookout.others == MPI_GROUP_NULL || comm == MPI_COMM_NULL) return false;
    PMPI_Comm_test_inter(comm, &inter);
    return has_any_of(lookout.others, comm, PMPI_Comm_group) ||
           (inter != 0 && has_any_of(lookout.others, comm, PMPI_Comm_remote_group));
  });
}

}  // namespace lc::mpi
