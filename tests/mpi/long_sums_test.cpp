// Nonblocking sums that MPI carries in several rounds.

#include <csignal>
#include <fstream>
#include <functional>
#include <thread>

#include "mpi/sums.hpp"

namespace lc::test {
namespace {

class LongSums : public testing::Test {
 protected:
  ~LongSums() override { MPI_Comm_free(&comm); }

  MPI_Comm comm = idup_of(everyone);
  const int rank = rank_in(everyone);
};

// In each, rank 0 waits for something that rank 1 does.
void receive(int rank) {
  if (rank == 0) MPI_Recv(nullptr, 0, MPI_INT, 1, 0, everyone, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(nullptr, 0, MPI_INT, 0, 0, everyone);
}

void probe(int rank) {
  for (int found = rank; !found;) MPI_Iprobe(1, 0, everyone, &found, MPI_STATUS_IGNORE);
  receive(rank);
}

void wait_for_all(int rank) {
  if (rank != 0) return receive(rank);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  MPI_Irecv(nullptr, 0, MPI_INT, 1, 0, everyone, &request);
  MPI_Waitall(1, &request, &status);
}

void gather(int rank) {
  int all[4];
  MPI_Gather(&rank, 1, MPI_INT, all, 1, MPI_INT, 0, everyone);
}

TEST_F(LongSums, GoOnWhileARankIsBlockedInAnotherCall) {
  for (const auto block : {receive, probe, wait_for_all, gather}) {
    Allreduce sum(comm, kLong);
    sum.begin();
    if (rank == 0) block(rank);
    MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
    if (rank != 0) block(rank);
    EXPECT_TRUE(sum.is_exact());
  }
}

// Rank 0 begins the second collective before the sum's later rounds, and the others after them.
TEST_F(LongSums, KeepTheirPlaceAmongOtherCollectives) {
  Allreduce short_sum(comm, 3);
  MPI_Comm copy = MPI_COMM_NULL;
  int words[] = {rank, rank};
  const std::function<void(MPI_Request*)> others[] = {
      [&](MPI_Request* request) { short_sum.begin(), *request = short_sum.request; },
      [&](MPI_Request* request) { MPI_Ibcast(&words[0], 1, MPI_INT, 3, comm, request); },
      [&](MPI_Request* request) { MPI_Comm_idup(comm, &copy, request); },
      [&](MPI_Request* request) {
        PERSISTENT(Bcast)(&words[1], 1, MPI_INT, 2, comm, MPI_INFO_NULL, request);
        MPI_Start(request);
      }};
  for (const auto& begin_other : others) {
    Allreduce sum(comm, kLong);
    MPI_Request other = MPI_REQUEST_NULL;
    sum.begin();
    if (rank == 0) begin_other(&other);
    MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
    if (rank != 0) begin_other(&other);
    MPI_Wait(&other, MPI_STATUS_IGNORE);
    if (other != MPI_REQUEST_NULL) MPI_Request_free(&other);
    EXPECT_TRUE(sum.is_exact());
  }
  EXPECT_TRUE(short_sum.is_exact());
  EXPECT_THAT(words, testing::ElementsAre(3, 2));
  MPI_Comm_free(&copy);
}

int64_t peak_memory_kib() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  status >> word;
  return std::stoll(word);
}

TEST(Memory, ALongSumNeedsLessThanAnotherCopyOfItsVector) {
  MPI_Comm comm = idup_of(everyone);
  std::vector<double> values(4 << 20, telltale(comm));
  const int64_t before_kib = peak_memory_kib();
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_SUM, comm, &request);
  receive(rank_in(comm));
  MPI_Barrier(comm);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_LT(peak_memory_kib() - before_kib, 32 << 10);
  EXPECT_EQ(std::ranges::count(values, kExactSum), values.size());
  MPI_Comm_free(&comm);
}

TEST(Threads, EachCarriesSumsOfItsOwn) {
  MPI_Comm copies[] = {idup_of(everyone), idup_of(everyone)};
  std::vector<std::jthread> threads;
  for (MPI_Comm& copy : copies) {
    threads.emplace_back([&copy] {
      for (const int count : {kLong, 1, 300}) {
        Allreduce sum(copy, count);
        sum.begin();
        MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
        EXPECT_TRUE(sum.is_exact());
      }
      MPI_Comm_free(&copy);
    });
  }
}

TEST(Threads, OneThatWasBlockedAlreadyKeepsTheSumOfAnotherGoing) {
  const int rank = rank_in(everyone);
  Allreduce sum(idup_of(everyone), kLong);
  std::thread receiver([rank] {
    if (rank == 0) receive(rank);
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  sum.begin();
  receiver.join();
  MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
  if (rank != 0) receive(rank);
  EXPECT_TRUE(sum.is_exact());
  MPI_Comm_free(&sum.comm);
}

// Fails the world, so it has a job to itself. Rank 1 must be alone on its node.
TEST(Loss, ReachesTheWaitForASumThatIsCarried) {
  const int rank = rank_in(everyone);
  MPI_Comm_set_errhandler(everyone, MPI_ERRORS_RETURN);
  Allreduce sum(idup_of(everyone), 1);
  int pid = getpid();
  MPI_Bcast(&pid, 1, MPI_INT, 1, everyone);
  if (rank == 1) raise(SIGSTOP);
  const double start_s = MPI_Wtime();
  sum.begin();
  const int code = MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
  if (rank == 1) {
    EXPECT_TRUE(code != MPI_SUCCESS || sum.is_exact());
    return;
  }
  EXPECT_LT(MPI_Wtime() - start_s, 2);
  EXPECT_NE(code, MPI_SUCCESS);
  // Until all have had their error, rank 1 must not complete the sum.
  std::this_thread::sleep_for(std::chrono::duration<double>(start_s + 2.5 - MPI_Wtime()));
  if (rank == 0) kill(pid, SIGCONT);
}

}  // namespace
}  // namespace lc::test
