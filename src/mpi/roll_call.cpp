#include "mpi/roll_call.hpp"

#include <condition_variable>
#include <random>

#include "base/settings.hpp"
#include "mpi/loss_alarm.hpp"
#include "mpi/process.hpp"

// Open MPI's MPI_Sendrecv for its own collectives, which checks no argument.
extern "C" int ompi_coll_base_sendrecv_actual(const void*, size_t, MPI_Datatype, int, int, void*,
                                              size_t, MPI_Datatype, int, int, MPI_Comm,
                                              MPI_Status*);

namespace lc::mpi {

namespace {

constexpr const char* kNoAnswer =
    "some rank does not answer the shim. Every rank needs it, also in each program of an MPMD "
    "command, and those that are spawned or connected. If they have it and are only slow, raise "
    "LATECOMER_STARTUP_TIMEOUT";
constexpr const char* kOtherChoice =
    "ranks that meet by sessions, or are spawned or connected, need the same LATECOMER_MPI_CALLS";

struct Greeting {
  uint64_t mark = 0x6d69'6873'2d63'6c01;
  std::array<int64_t, static_cast<size_t>(Call::kReduceScatterBlock) + 1> least_bytes_of_sums{};
  // These are the greatest of all ranks that the sender has heard of.
  uint64_t of_a_session = 0;
  uint64_t name = 0;
};

// Ends the job if it lasts too long.
class TimeLimit {
 public:
  explicit TimeLimit(MPI_Comm comm) {
    thread_.start("lc-roll-call", [this, comm, limit = read_settings().startup_timeout] {
      if (!is_over_within(limit)) abort_job(comm, kNoAnswer);
    });
  }
  TimeLimit(const TimeLimit&) = delete;
  ~TimeLimit() {
    {
      const std::lock_guard lock(mutex_);
      is_over_ = true;
    }
    changed_.notify_one();
    thread_.join();
  }

 private:
  // Counted in looks, so that a suspension of the job is not held against it.
  bool is_over_within(Duration limit) {
    constexpr Duration kLookPeriod = std::chrono::milliseconds(100);
    std::unique_lock lock(mutex_);
    for (Duration waited{0}; waited < limit && !is_over_; waited += kLookPeriod)
      changed_.wait_for(lock, kLookPeriod);
    return is_over_;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_over_ = false;
  BackgroundThread thread_;
};

// The standard's calls allow only tags that the program may use, and Open MPI sends those of
// MPI_Comm_create_group as the program's own messages. MPI_ANY_TAG matches no negative one.
constexpr int kTag = 32'717;

int greet(MPI_Comm comm, Greeting& own, int target, int source) {
  Greeting theirs{.mark = 0};
#if defined(OPEN_MPI) && !defined(MPI_ABI_VERSION)
  if (ompi_coll_base_sendrecv_actual(&own, sizeof own, MPI_BYTE, target, -kTag, &theirs, sizeof own,
                                     MPI_BYTE, source, -kTag, comm, MPI_STATUS_IGNORE) != 0) {
    PMPI_Comm_call_errhandler(comm, MPI_ERR_OTHER);
    return MPI_ERR_OTHER;
  }
#else
  const int code = LC_REAL(Sendrecv)(&own, sizeof own, MPI_BYTE, target, kTag, &theirs, sizeof own,
                                     MPI_BYTE, source, kTag, comm, MPI_STATUS_IGNORE);
  if (code != MPI_SUCCESS) return code;
#endif
  if (theirs.mark != own.mark) abort_job(comm, kNoAnswer);
  if (theirs.least_bytes_of_sums != own.least_bytes_of_sums) abort_job(comm, kOtherChoice);
  own.of_a_session |= theirs.of_a_session;
  own.name = std::max(own.name, theirs.name);
  return MPI_SUCCESS;
}

int greet_one_group(MPI_Comm comm, Greeting& own) {
  int rank = 0;
  int ranks = 0;
  PMPI_Comm_rank(comm, &rank);
  int code = PMPI_Comm_size(comm, &ranks);
  for (int step = 1; step < ranks && code == MPI_SUCCESS; step *= 2)
    code = greet(comm, own, (rank + step) % ranks, (rank + ranks - step) % ranks);
  return code;
}

#if defined(OPEN_MPI) && !defined(MPI_ABI_VERSION)

int hear_of_one_group(MPI_Comm comm, Greeting& own) { return greet_one_group(comm, own); }

// Through the first ranks of the two groups, no two ranks are over three steps apart.
int hear_of_two_groups(MPI_Comm comm, Greeting& own) {
  int rank = 0;
  int partners = 1;
  int code = PMPI_Comm_rank(comm, &rank);
  if (rank == 0) PMPI_Comm_remote_size(comm, &partners);
  for (int turn = 0; turn < 3 * partners && code == MPI_SUCCESS; ++turn)
    code = greet(comm, own, turn % partners, turn % partners);
  return code;
}

#else

int hear_of_one_group(MPI_Comm comm, Greeting& own) {
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Comm copy = MPI_COMM_NULL;
  PMPI_Comm_group(comm, &all);
  int code = LC_REAL(Comm_create_group)(comm, all, kTag, &copy);
  PMPI_Group_free(&all);
  if (code != MPI_SUCCESS) return code;
  code = greet_one_group(copy, own);
  LC_REAL(Comm_free)(&copy);
  return code;
}

int hear_of_two_groups(MPI_Comm comm, Greeting& own) {
  MPI_Comm all = MPI_COMM_NULL;
  int code = LC_REAL(Intercomm_merge)(comm, 0, &all);
  if (code != MPI_SUCCESS) return code;
  code = hear_of_one_group(all, own);
  LC_REAL(Comm_free)(&all);
  return code;
}

#endif

int hear_of_all(MPI_Comm comm, Greeting& own) {
  int inter = 0;
  int ranks = 0;
  PMPI_Comm_test_inter(comm, &inter);
  PMPI_Comm_size(comm, &ranks);
  if (!inter && ranks == 1) return MPI_SUCCESS;
  const TimeLimit limit(comm);
  return (inter ? hear_of_two_groups : hear_of_one_group)(comm, own);
}

}  // namespace

int call_roll_of_world() {
  Greeting own;
  return hear_of_all(MPI_COMM_WORLD, own);
}

int call_roll(MPI_Comm comm, bool from_groups) {
  const Process& process = Process::instance();
  if (comm == MPI_COMM_NULL || !process.has_started()) return MPI_SUCCESS;
  Greeting own{.of_a_session = from_groups && process.mpi_sessions() > 0 ? 1U : 0U};
  for (size_t call = 0; int64_t & bytes : own.least_bytes_of_sums)
    bytes = process.choice().least_bytes[call++][static_cast<size_t>(Case::kExactSum)];
  try {
    std::random_device entropy;
    own.name = std::uniform_int_distribution<uint64_t>()(entropy);
    const int code = hear_of_all(comm, own);
    note_origin(comm, {.of_a_session = own.of_a_session != 0, .name = own.name});
    return code;
  } catch (const std::exception& error) {
    abort_job(comm, error.what());
  }
}

}  // namespace lc::mpi
