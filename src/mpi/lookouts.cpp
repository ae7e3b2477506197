#include "mpi/lookouts.hpp"

#include <algorithm>
#include <list>
#include <mutex>

#include "mpi/loss_alarm.hpp"
#include "mpi/session.hpp"

namespace lc::mpi {

namespace {

// Each has threads and sockets of its own.
constexpr size_t kMostLookouts = 8;

struct Entry {
  std::unique_ptr<Lookout> lookout;
  int first_number;  // Of its first rank. The others' count down from that.
  MPI_Group others;  // The ranks of another job.
  MPI_Group all = MPI_GROUP_NULL;
};

struct Lookouts {
  std::mutex mutex;
  std::list<Entry> open;
  size_t starting = 0;
  int next_number = -1;
};

// Never destroyed: a program may finalize in a handler that runs at its exit.
Lookouts& lookouts() {
  static auto* const only = new Lookouts;
  return *only;
}

template <typename Condition>
EndingLookouts end_if(Condition ends) {
  EndingLookouts ending;
  const std::lock_guard lock(lookouts().mutex);
  lookouts().open.remove_if([&](Entry& entry) {
    if (!ends(entry)) return false;
    ending.push_back(std::move(entry.lookout));
    PMPI_Group_free(&entry.all);
    if (entry.others != MPI_GROUP_NULL) PMPI_Group_free(&entry.others);
    return true;
  });
  return ending;
}

// No call of MPI's may follow lc_init. That can fail on only some ranks, and their program's next
// collective would then match it.
std::unique_ptr<Lookout> start(MPI_Comm comm, bool goes_on) {
  lc_comm* joined = join_library(
      comm, [](void*) {}, nullptr);
  if (!joined) return nullptr;
  lc_comm* bell = nullptr;
  lc_comm_dup(joined, &bell);
  try {
    return std::make_unique<Lookout>(joined, bell, goes_on);
  } catch (const std::exception&) {
    if (bell) lc_comm_abort(bell);
  }
  lc_comm_free(joined);
  lc_comm_free(bell);
  return nullptr;
}

// Unless a rank has `most` already. Takes `others` over.
void open(MPI_Comm comm, size_t most, MPI_Group others) {
  end_if([](const Entry& entry) { return entry.lookout->is_over(); });
  std::unique_lock lock(lookouts().mutex);
  int has_room = lookouts().open.size() + lookouts().starting++ < most ? 1 : 0;
  lock.unlock();
  const int code = LC_REAL(Allreduce)(MPI_IN_PLACE, &has_room, 1, MPI_INT, MPI_MIN, comm);
  std::unique_ptr<Lookout> lookout;
  if (code == MPI_SUCCESS && has_room != 0) lookout = start(comm, others == MPI_GROUP_NULL);
  lock.lock();
  --lookouts().starting;
  if (lookout) {
    Entry& entry =
        lookouts().open.emplace_back(Entry{std::move(lookout), lookouts().next_number, others});
    lookouts().next_number -= entry.lookout->size();
    PMPI_Comm_group(comm, &entry.all);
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
  if (size > 1 && origin_of(comm).of_a_session && !Ulfm::is_on())
    open(comm, size == job_size && !Session::current() ? 1 : 0, MPI_GROUP_NULL);
}

std::vector<int> numbers_in_lookouts(MPI_Comm comm, std::span<const int> ranks) {
  std::vector<int> numbers;
  std::vector<int> places(ranks.size());
  MPI_Group group = MPI_GROUP_NULL;
  PMPI_Comm_group(comm, &group);
  const std::lock_guard lock(lookouts().mutex);
  for (const Entry& entry : lookouts().open) {
    PMPI_Group_translate_ranks(group, ranks.size(), ranks.data(), entry.all, places.data());
    for (const int place : places) {
      if (place != MPI_UNDEFINED) numbers.push_back(entry.first_number - place);
    }
  }
  PMPI_Group_free(&group);
  return numbers;
}

bool lookouts_have_lost(int number) {
  const std::lock_guard lock(lookouts().mutex);
  return std::ranges::any_of(lookouts().open, [&](const Entry& entry) {
    const int place = entry.first_number - number;
    return place >= 0 && place < entry.lookout->size() && entry.lookout->has_lost(place);
  });
}

EndingLookouts end_lookouts() {
  return end_if([](const Entry&) { return true; });
}

void end_lookouts_with(MPI_Comm comm) {
  end_if([&](const Entry& entry) {
    int inter = 0;
    if (entry.others == MPI_GROUP_NULL || comm == MPI_COMM_NULL) return false;
    PMPI_Comm_test_inter(comm, &inter);
    return has_any_of(entry.others, comm, PMPI_Comm_group) ||
           (inter != 0 && has_any_of(entry.others, comm, PMPI_Comm_remote_group));
  });
}

}  // namespace lc::mpi
