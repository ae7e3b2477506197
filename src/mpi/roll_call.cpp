#include "mpi/roll_call.hpp"

#include <condition_variable>
#include <numeric>

#include "base/settings.hpp"
#include "mpi/loss_alarm.hpp"
#include "mpi/process.hpp"

// What Open MPI's MPI_Comm_create_group calls once it has checked its arguments.
extern "C" int ompi_comm_create_group(MPI_Comm comm, MPI_Group group, int tag, MPI_Comm* made);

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
  uint64_t of_a_session = 0;  // By the word of any rank that the sender has heard of.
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

// `ranks` is the size of the group that `targets` and `sources` are in.
int greet(MPI_Comm comm, int ranks, Greeting& own, const std::vector<int>& targets,
          const std::vector<int>& sources) {
  std::vector<int> sent(ranks);
  std::vector<int> received(ranks);
  std::vector<int> offsets(ranks);
  const std::vector<int> zeros(ranks);
  const std::vector<MPI_Datatype> types(ranks, MPI_BYTE);
  std::vector<Greeting> heard;
  for (const int target : targets) sent[target] = sizeof own;
  for (const int source : sources) {
    received[source] = sizeof own;
    offsets[source] = heard.size() * sizeof own;
    heard.push_back({.mark = 0});
  }
  const int code = LC_REAL(Alltoallw)(&own, sent.data(), zeros.data(), types.data(), heard.data(),
                                      received.data(), offsets.data(), types.data(), comm);
  if (code != MPI_SUCCESS) return code;
  for (const Greeting& theirs : heard) {
    if (theirs.mark != own.mark) abort_job(comm, kNoAnswer);
    if (theirs.least_bytes_of_sums != own.least_bytes_of_sums) abort_job(comm, kOtherChoice);
    own.of_a_session |= theirs.of_a_session;
  }
  return code;
}

// The standard's call allows only tags that the program may use, and Open MPI sends those as the
// program's own messages. MPI_ANY_TAG matches no negative one.
int copy_unseen(MPI_Comm comm, MPI_Comm* copy) {
  constexpr int kTag = 32'717;
  MPI_Group all = MPI_GROUP_NULL;
  PMPI_Comm_group(comm, &all);
#if defined(OPEN_MPI) && !defined(MPI_ABI_VERSION)
  const int code =
      ompi_comm_create_group(comm, all, -kTag, copy) == 0 ? MPI_SUCCESS : MPI_ERR_OTHER;
#else
  const int code = LC_REAL(Comm_create_group)(comm, all, kTag, copy);
#endif
  PMPI_Group_free(&all);
  return code;
}

int hear_of_one_group(MPI_Comm comm, int rank, int ranks, Greeting& own) {
  MPI_Comm copy = MPI_COMM_NULL;
  int code = ranks == 1 ? MPI_SUCCESS : copy_unseen(comm, &copy);
  for (int step = 1; step < ranks && code == MPI_SUCCESS; step *= 2)
    code = greet(copy, ranks, own, {(rank + step) % ranks}, {(rank + ranks - step) % ranks});
  if (copy != MPI_COMM_NULL) LC_REAL(Comm_free)(&copy);
  return code;
}

int hear_of_all(MPI_Comm comm, Greeting& own) {
  int inter = 0;
  int rank = 0;
  int ranks = 0;
  PMPI_Comm_test_inter(comm, &inter);
  PMPI_Comm_rank(comm, &rank);
  int code = (inter ? PMPI_Comm_remote_size : PMPI_Comm_size)(comm, &ranks);
  const TimeLimit limit(comm);
  if (!inter) return hear_of_one_group(comm, rank, ranks, own);
  // Through the first ranks of the two groups, no two ranks are over three steps apart.
  std::vector<int> partners(rank == 0 ? ranks : 1);
  std::iota(partners.begin(), partners.end(), 0);
  for (int step = 0; step < 3 && code == MPI_SUCCESS; ++step)
    code = greet(comm, ranks, own, partners, partners);
  return code;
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
    const int code = hear_of_all(comm, own);
    note_origin(comm, {.of_a_session = own.of_a_session != 0});
    return code;
  } catch (const std::exception& error) {
    abort_job(comm, error.what());
  }
}

}  // namespace lc::mpi
