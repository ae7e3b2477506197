// With an error handler set, the shim makes these calls by polling. They must still act as MPI's.

#include "mpi/job.hpp"

namespace lc::test {
namespace {

class PointToPoint : public MpiJob {
 protected:
  PointToPoint() {
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  }
  ~PointToPoint() override { MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL); }

  void expect_status(int source, int tag, int count) {
    int received = -1;
    MPI_Get_count(&status, MPI_INT, &received);
    EXPECT_EQ(std::tuple(status.MPI_SOURCE, status.MPI_TAG, received),
              std::tuple(source, tag, count));
  }

  MPI_Status status{};
};

TEST_F(PointToPoint, ALongRingDoesNotDeadlock) {
  const std::vector<int> out(300'000, rank);
  std::vector<int> in(out.size() + 1);
  EXPECT_EQ(MPI_Sendrecv(out.data(), out.size(), MPI_INT, next, 3, in.data(), in.size(), MPI_INT,
                         MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &status),
            MPI_SUCCESS);
  expect_status(previous, 3, out.size());
  EXPECT_EQ(in[out.size() - 1], previous);
}

TEST_F(PointToPoint, ProbesAndReceivesReportTheMessage) {
  int value = rank;
  for (int tag = 0; rank == 1 && tag < 2; ++tag) MPI_Ssend(&value, 1, MPI_INT, 0, tag, comm);
  if (rank != 0) return;
  MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &status);
  expect_status(1, 0, 1);
  MPI_Recv(&value, 1, MPI_INT, 1, 0, comm, MPI_STATUS_IGNORE);
  EXPECT_EQ(std::exchange(value, 0), 1);
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Mprobe(1, MPI_ANY_TAG, comm, &message, MPI_STATUS_IGNORE);
  MPI_Mrecv(&value, 1, MPI_INT, &message, &status);
  expect_status(1, 1, 1);
  EXPECT_EQ(value, 1);
}

TEST_F(PointToPoint, AMissingNeighbourLeavesAnEmptyStatus) {
  int value = 0;
  MPI_Recv(&value, 1, MPI_INT, MPI_PROC_NULL, 0, comm, &status);
  expect_status(MPI_PROC_NULL, MPI_ANY_TAG, 0);
  status = {};
  MPI_Sendrecv(&rank, 1, MPI_INT, MPI_PROC_NULL, 0, &value, 1, MPI_INT, MPI_PROC_NULL, 0, comm,
               &status);
  expect_status(MPI_PROC_NULL, MPI_ANY_TAG, 0);
}

TEST_F(PointToPoint, MpisOwnErrorsAreReturned) {
  int error_class = 0;
  MPI_Error_class(MPI_Send(&rank, 1, MPI_INT, size, 0, comm), &error_class);
  EXPECT_EQ(error_class, MPI_ERR_RANK);
  int pair[2] = {};
  for (MPI_Errhandler of_world : {MPI_ERRORS_RETURN, MPI_ERRORS_ARE_FATAL}) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, of_world);
    if (rank == 1) MPI_Send(pair, 2, MPI_INT, 0, 0, comm);
    if (rank != 0) continue;
    MPI_Error_class(MPI_Recv(pair, 1, MPI_INT, 1, 0, comm, &status), &error_class);
    EXPECT_EQ(error_class, MPI_ERR_TRUNCATE);
  }
}

}  // namespace
}  // namespace lc::test
