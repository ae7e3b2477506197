#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/loaded_object.hpp"
#include "mpi/job.hpp"

namespace lc::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string text_of(int code) {
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(code, text, &length);
  return text;
}

class Failures : public MpiJob {
 protected:
  Failures() {
    handled.clear();
    MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
    MPI_Comm_create_errhandler(note, &handler);
    MPI_Comm_set_errhandler(comm, handler);
    MPI_Errhandler_free(&handler);
  }

  // Rank 1 disagrees on the count.
  MPI_Request start_mismatch() {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Iallreduce(MPI_IN_PLACE, values, rank == 1 ? 2 : 1, MPI_DOUBLE, MPI_SUM, comm, &request);
    return request;
  }

  static void note(MPI_Comm* failed, int* /*code*/, ...) { handled.push_back(*failed); }

  static inline std::vector<MPI_Comm> handled;
  double values[2] = {};
};

TEST_F(Failures, AMismatchReachesTheHandlerAndSparesOtherCommunicators) {
  const int code =
      MPI_Allreduce(MPI_IN_PLACE, values, rank == 1 ? 2 : 1, MPI_DOUBLE, MPI_SUM, comm);
  EXPECT_THAT(text_of(code), HasSubstr("allreduce(2 x"));
  EXPECT_THAT(handled, ElementsAre(comm));
  EXPECT_NE(MPI_Barrier(comm), MPI_SUCCESS);
  EXPECT_EQ(telltale_sum(MPI_COMM_WORLD), kExactSum);
}

// From the host, a GPU's memory looks like a mapping without access.
TEST_F(Failures, ABufferOnAGpuIsAnErrorAndNoCrash) {
  void* device = mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT_THAT(text_of(MPI_Allreduce(device, values, 1, MPI_DOUBLE, MPI_SUM, comm)),
              HasSubstr("on a GPU"));
  // Unequal blocks are copied out by the shim itself.
  std::vector<int> counts(size, 1);
  counts[0] = 2;
  const std::vector<double> given(size + 1);
  EXPECT_THAT(
      text_of(MPI_Reduce_scatter(given.data(), device, counts.data(), MPI_DOUBLE, MPI_SUM, comm)),
      HasSubstr("on a GPU"));
  munmap(device, 4096);
}

TEST_F(Failures, ARequestsErrorIsInItsStatus) {
  MPI_Request requests[] = {MPI_REQUEST_NULL, start_mismatch()};
  MPI_Isend(nullptr, 0, MPI_INT, MPI_PROC_NULL, 0, comm, &requests[0]);
  MPI_Status statuses[2];
  statuses[0].MPI_ERROR = -1;
  EXPECT_EQ(MPI_Waitall(2, requests, statuses), MPI_ERR_IN_STATUS);
  EXPECT_EQ(statuses[0].MPI_ERROR, MPI_SUCCESS);
  EXPECT_THAT(text_of(statuses[1].MPI_ERROR), HasSubstr("latecomer"));
  EXPECT_THAT(handled, ElementsAre(comm));
}

TEST_F(Failures, NoWayOfAskingReportsAFailedRequestAsSuccess) {
  MPI_Request request = start_mismatch();
  int code = MPI_SUCCESS;
  for (int done = 0; !done; sched_yield())
    code = MPI_Request_get_status(request, &done, MPI_STATUS_IGNORE);
  EXPECT_NE(code, MPI_SUCCESS);
  int index = 0;
  EXPECT_NE(MPI_Waitany(1, &request, &index, MPI_STATUS_IGNORE), MPI_SUCCESS);

  request = start_mismatch();
  int count = 0;
  EXPECT_EQ(MPI_Waitsome(1, &request, &count, &index, MPI_STATUSES_IGNORE), MPI_ERR_IN_STATUS);
}

int unpack_nothing(const void* in, int bytes, int* position, void* out, int /*count*/,
                   MPI_Datatype type, MPI_Comm comm) {
  return PMPI_Unpack(in, bytes, position, out, 0, type, comm);
}

void let_the_shim_unpack_by(decltype(&PMPI_Unpack) unpack) {
  const LoadedObject shim = LoadedObject::holding(dlsym(RTLD_DEFAULT, "PMPI_Init")).value();
  for (const LoadedObject::Reference& reference : shim.references()) {
    if (std::string_view(shim.name_of(reference.symbol)) == "PMPI_Unpack")
      shim.rebind(reference, reinterpret_cast<void*>(unpack));
  }
}

TEST_F(Failures, ABlockThatMpiUnpacksOnlyInPartIsAnError) {
  MPI_Datatype pair = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(2, MPI_DOUBLE, &pair);
  MPI_Type_commit(&pair);
  let_the_shim_unpack_by(unpack_nothing);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Ibcast(values, 1, pair, 0, comm, &request);
  EXPECT_EQ(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS, rank == 0);
  const int code = MPI_Bcast(values, 1, pair, 0, comm);
  EXPECT_TRUE(rank == 0 || code != MPI_SUCCESS);
  let_the_shim_unpack_by(PMPI_Unpack);
  MPI_Type_free(&pair);
}

TEST_F(Failures, InvalidArgumentsAreMpisToReport) {
  // That one returns a success once it has called a handler of the program's.
  if (is_mpich_5()) MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  int error_class = 0;
  MPI_Error_class(MPI_Bcast(values, 1, MPI_DOUBLE, size, comm), &error_class);
  EXPECT_EQ(error_class, MPI_ERR_ROOT);
  EXPECT_EQ(telltale_sum(comm), kExactSum);
}

// Fails every communicator, so it has a job to itself.
class LostRank : public Failures {};

TEST_F(LostRank, AStoppedRankIsNamedAndGetsTheErrorTooOnceItResumes) {
  int pid = getpid();
  MPI_Bcast(&pid, 1, MPI_INT, 1, comm);
  if (rank == 1) raise(SIGSTOP);
  const double start_s = MPI_Wtime();
  const int code = MPI_Allreduce(MPI_IN_PLACE, values, 1, MPI_DOUBLE, MPI_SUM, comm);
  EXPECT_LT(MPI_Wtime() - start_s, 2);
  if (rank == 0) kill(pid, SIGCONT);
  EXPECT_THAT(text_of(code), HasSubstr("rank 1"));
  EXPECT_THAT(text_of(code), HasSubstr("LATECOMER_TIMEOUT"));
  EXPECT_THAT(handled, ElementsAre(comm));
}

// For four ranks dealt out to one node or two. Rank 0 drives its node's network, and on two nodes
// it is its node's only member of `pair`.
TEST(StoppedRank, IsWaitedForByDefault) {
  const int rank = rank_in(MPI_COMM_WORLD);
  int pid = getpid();
  MPI_Bcast(&pid, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Comm pair = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
  EXPECT_EQ(telltale_sum(MPI_COMM_WORLD), kExactSum);
  std::vector<double> values(2 << 20, 1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_SUM, pair, &request);
  if (rank == 3) {
    kill(pid, SIGSTOP);
    std::this_thread::sleep_for(std::chrono::milliseconds(2500));
    kill(pid, SIGCONT);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Allreduce(MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_SUM, pair);
  EXPECT_EQ(std::ranges::count(values, 4), std::ssize(values));
  EXPECT_EQ(telltale_sum(MPI_COMM_WORLD), kExactSum);
  MPI_Comm_free(&pair);
}

}  // namespace
}  // namespace lc::test
