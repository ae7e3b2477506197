// These need a job of their own, in which no communicator is parked that could be taken over.

#include <sys/resource.h>

#include <csignal>

#include "mpi/job.hpp"

namespace lc::test {
namespace {

// Rank 0 can make no shared memory from before `part` is made until `relieve`. A lack of
// descriptors does the same, but another thread might end that by closing one.
class Shortage : public testing::Test {
 protected:
  Shortage() {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &limit);
    const rlimit none{0, limit.rlim_max};
    if (rank_in(MPI_COMM_WORLD) == 0) setrlimit(RLIMIT_FSIZE, &none);
    MPI_Comm_dup(MPI_COMM_WORLD, &part);
    MPI_Comm_set_errhandler(part, MPI_ERRORS_RETURN);
  }

  void relieve() const { setrlimit(RLIMIT_FSIZE, &limit); }

  int sum_by_request(double& value) const {
    MPI_Request request = MPI_REQUEST_NULL;
    const int code = MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, part, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return code;
  }

  rlimit limit{};
  MPI_Comm part = MPI_COMM_NULL;  // Never freed, or the next test would take it over.
};

TEST_F(Shortage, ASumIsExactDuringItAndOnceItIsOver) {
  double value = telltale(part);
  EXPECT_EQ(sum_by_request(value), MPI_SUCCESS);
  EXPECT_EQ(value, kExactSum);
  EXPECT_EQ(telltale_sum(part), kExactSum);
  relieve();
  EXPECT_EQ(telltale_sum(part), kExactSum);
}

TEST_F(Shortage, OtherCallsGoOnAndABarrierAfterItMendsNonblockingSums) {
  int most = rank_in(part);
  EXPECT_EQ(MPI_Allreduce(MPI_IN_PLACE, &most, 1, MPI_INT, MPI_MAX, part), MPI_SUCCESS);
  EXPECT_EQ(most, size_of(part) - 1);
  EXPECT_EQ(MPI_Barrier(part), MPI_SUCCESS);
  relieve();
  MPI_Barrier(part);
  double value = telltale(part);
  EXPECT_EQ(sum_by_request(value), MPI_SUCCESS);
  EXPECT_EQ(value, kExactSum);
}

}  // namespace
}  // namespace lc::test
