// With an error handler set, the shim makes these calls by polling. They must still act as MPI's.

#include <thread>

#include "mpi/job.hpp"

namespace lc::test {
namespace {

class PointToPoint : public MpiJob {
 protected:
  PointToPoint() {
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    // That one raises the errors of a wait for several requests here.
    if (is_mpich_5()) MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  }
  ~PointToPoint() override {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_ARE_FATAL);
  }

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

TEST_F(PointToPoint, ABufferedSendHasTheRoomOfOneThatWasReceivedBeforeABarrier) {
  std::vector<char> message(16'384);
  std::vector<char> buffer(message.size() + 2 * MPI_BSEND_OVERHEAD);
  MPI_Buffer_attach(buffer.data(), buffer.size());
  int refused = 0;
  for (int round = 0; round < 100; ++round) {
    if (rank == 0 &&
        MPI_Bsend(message.data(), message.size(), MPI_CHAR, 1, 0, comm) != MPI_SUCCESS) {
      ++refused;
      MPI_Send(nullptr, 0, MPI_CHAR, 1, 0, comm);
    }
    if (rank == 1) MPI_Recv(message.data(), message.size(), MPI_CHAR, 0, 0, comm, &status);
    MPI_Barrier(comm);
  }
  EXPECT_EQ(refused, 0);
  void* detached = nullptr;
  int bytes = 0;
  MPI_Buffer_detach(&detached, &bytes);
}

TEST_F(PointToPoint, APersistentBufferedSendHasThatRoomToo) {
  std::vector<char> message(16'384);
  std::vector<char> buffer(message.size() + 2 * MPI_BSEND_OVERHEAD);
  MPI_Buffer_attach(buffer.data(), buffer.size());
  MPI_Request send = MPI_REQUEST_NULL;
  MPI_Bsend_init(message.data(), message.size(), MPI_CHAR, 1, 0, comm, &send);
  for (int round = 0; round < 200; ++round) {
    if (rank == 0) {
      // Open MPI does not recover from a refusal.
      if ((round % 2 ? MPI_Start(&send) : MPI_Startall(1, &send)) != MPI_SUCCESS) {
        ADD_FAILURE() << "refused in round " << round;
        MPI_Abort(comm, 1);
      }
      MPI_Wait(&send, MPI_STATUS_IGNORE);
    }
    if (rank == 1) MPI_Recv(message.data(), message.size(), MPI_CHAR, 0, 0, comm, &status);
    MPI_Barrier(comm);
  }
  MPI_Request_free(&send);
  void* detached = nullptr;
  int bytes = 0;
  MPI_Buffer_detach(&detached, &bytes);
}

TEST_F(PointToPoint, ATransferMovesOnARankThatNeverWaitsForItsSums) {
  std::vector<double> message(20'000);
  MPI_Request transfer = MPI_REQUEST_NULL;
  if (rank == 1) MPI_Irecv(message.data(), message.size(), MPI_DOUBLE, 0, 0, comm, &transfer);
  double sent = telltale_sum(comm) * 0;
  for (int step = 0; step < 100 && sent == 0; ++step) {
    if (rank == 0 && step == 2)
      MPI_Issend(message.data(), message.size(), MPI_DOUBLE, 1, 0, comm, &transfer);
    int done = 0;
    if (rank == 0 && step >= 2) MPI_Test(&transfer, &done, MPI_STATUS_IGNORE);
    sent = done;
    MPI_Request sum = MPI_REQUEST_NULL;
    MPI_Iallreduce(MPI_IN_PLACE, &sent, 1, MPI_DOUBLE, MPI_SUM, comm, &sum);
    if (rank == 1) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    MPI_Wait(&sum, MPI_STATUS_IGNORE);
  }
  EXPECT_EQ(sent, 1);
  MPI_Wait(&transfer, MPI_STATUS_IGNORE);
}

TEST_F(PointToPoint, AWaitTakesManyRequestsOfMixedKinds) {
  std::vector<MPI_Request> requests(83, MPI_REQUEST_NULL);
  double sums[] = {telltale(comm), 1};
  MPI_Iallreduce(MPI_IN_PLACE, &sums[0], 1, MPI_DOUBLE, MPI_SUM, comm, &requests[0]);
  MPI_Recv_init(nullptr, 0, MPI_INT, previous, 99, comm, &requests[1]);  // Stays inactive.
#if MPI_VERSION >= 4
  MPI_Allreduce_init(MPI_IN_PLACE, &sums[1], 1, MPI_DOUBLE, MPI_MAX, comm, MPI_INFO_NULL,
                     &requests[2]);
  MPI_Start(&requests[2]);
#endif
  std::vector<int> received(40, -1);
  for (int i = 0; i < 40; ++i) {
    MPI_Irecv(&received[i], 1, MPI_INT, previous, i, comm, &requests[3 + 2 * i]);
    MPI_Isend(&rank, 1, MPI_INT, next, i, comm, &requests[4 + 2 * i]);
  }
  EXPECT_EQ(MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE), MPI_SUCCESS);
  EXPECT_THAT(received, testing::Each(previous));
  EXPECT_EQ(sums[0], kExactSum);
  MPI_Waitall(1, &requests[1], &status);
  expect_status(MPI_ANY_SOURCE, MPI_ANY_TAG, 0);
  for (MPI_Request& request : requests) {
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  }
}

TEST_F(PointToPoint, AWaitForAllPutsMpisOwnErrorInItsStatus) {
  int values[3] = {};
  for (int tag = 0; rank == 1 && tag < 2; ++tag) MPI_Send(values, 1 + tag, MPI_INT, 0, tag, comm);
  if (rank != 0) return;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  for (int tag = 0; tag < 2; ++tag)
    MPI_Irecv(&values[tag], 1, MPI_INT, 1, tag, comm, &requests[tag]);
  int classes[3] = {};
  MPI_Error_class(MPI_Waitall(2, requests, statuses), &classes[2]);
  for (int tag = 0; tag < 2; ++tag) MPI_Error_class(statuses[tag].MPI_ERROR, &classes[tag]);
  EXPECT_THAT(classes, testing::ElementsAre(MPI_SUCCESS, MPI_ERR_TRUNCATE, MPI_ERR_IN_STATUS));
}

TEST_F(PointToPoint, AWaitForAnyReportsTheErrorOfAPersistentReceive) {
  int values[2] = {};
  if (rank == 1) MPI_Send(values, 2, MPI_INT, 0, 0, comm);
  if (rank != 0) return;
  MPI_Request requests[] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  MPI_Recv_init(values, 1, MPI_INT, 1, 0, comm, &requests[1]);
  MPI_Start(&requests[1]);
  int index = 0;
  int error_class = MPI_SUCCESS;
  MPI_Error_class(MPI_Waitany(2, requests, &index, &status), &error_class);
  EXPECT_EQ(std::pair(index, error_class), std::pair(1, int{MPI_ERR_TRUNCATE}));
  if (requests[1] != MPI_REQUEST_NULL) MPI_Request_free(&requests[1]);
}

// MPI does not promise this, but programs count on it.
TEST_F(PointToPoint, AProbeFindsWhatWasSentBeforeABarrier) {
  constexpr int kRounds = 100;
  int missed = 0;
  for (int round = 0; round < kRounds; ++round) {
    MPI_Send(nullptr, 0, MPI_INT, next, 0, comm);
    MPI_Barrier(comm);
    int found = 0;
    MPI_Iprobe(previous, 0, comm, &found, &status);
    missed += 1 - found;
    MPI_Recv(nullptr, 0, MPI_INT, previous, 0, comm, &status);
    MPI_Barrier(comm);
  }
  EXPECT_LT(missed, kRounds / 10);
}

#ifdef MPICH
// Rank 1 neither sums nor sends until rank 0's last request has been polled.
TEST_F(PointToPoint, ARequestWithAPollFunctionAdvancesWhateverStandsBeforeItInAWait) {
  MPI_Request requests[] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  using State = std::pair<MPI_Comm, MPI_Request>;
  State state{comm, MPI_REQUEST_NULL};
  static constexpr auto kPoll = [](void* own, MPI_Status*) {
    MPI_Send(nullptr, 0, MPI_INT, 1, 0, static_cast<State*>(own)->first);
    return MPI_Grequest_complete(static_cast<State*>(own)->second);
  };
  if (rank == 0) {
    MPI_Irecv(nullptr, 0, MPI_INT, 1, 0, comm, &requests[0]);
    MPIX_Grequest_start(
        [](void*, MPI_Status*) { return MPI_SUCCESS; }, [](void*) { return MPI_SUCCESS; },
        [](void*, int) { return MPI_SUCCESS; }, kPoll,
        [](int, void** own, double, MPI_Status* ended) { return kPoll(*own, ended); }, &state,
        &state.second);
    requests[2] = state.second;
  }
  if (rank == 1) MPI_Recv(nullptr, 0, MPI_INT, 0, 0, comm, &status);
  if (rank == 1) MPI_Send(nullptr, 0, MPI_INT, 0, 0, comm);
  double value = telltale(comm);
  MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm, &requests[1]);
  MPI_Status statuses[3];
  EXPECT_EQ(MPI_Waitall(3, requests, statuses), MPI_SUCCESS);
  EXPECT_EQ(value, kExactSum);
}

TEST_F(PointToPoint, ASumEndsThatHasTheHandleOfAFreedRequestWithAPollFunction) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPIX_Grequest_start(
      [](void*, MPI_Status*) { return MPI_SUCCESS; }, [](void*) { return MPI_SUCCESS; },
      [](void*, int) { return MPI_SUCCESS; }, [](void*, MPI_Status*) { return MPI_SUCCESS; },
      [](int, void**, double, MPI_Status*) { return MPI_SUCCESS; }, nullptr, &request);
  MPI_Barrier(comm);
  MPI_Grequest_complete(request);
  MPI_Request_free(&request);
  double value = telltale(comm);
  MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm, &request);
  EXPECT_EQ(MPI_Waitall(1, &request, &status), MPI_SUCCESS);
  EXPECT_EQ(value, kExactSum);
}
#endif

}  // namespace
}  // namespace lc::test
