#include <functional>
#include <thread>

#include "mpi/job.hpp"

namespace lc::test {
namespace {

constexpr int kRequests = 4;
using Handles = std::array<MPI_Request, kRequests>;

// Each makes one call, which completes some of the requests or none.
const std::pair<const char*, std::function<void(Handles&)>> kWays[] = {
    {"Wait",
     [](Handles& all) {
       for (MPI_Request& one : all) MPI_Wait(&one, MPI_STATUS_IGNORE);
     }},
    {"Waitall", [](Handles& all) { MPI_Waitall(kRequests, all.data(), MPI_STATUSES_IGNORE); }},
    {"Waitany",
     [index = 0](Handles& all) mutable {
       MPI_Waitany(kRequests, all.data(), &index, MPI_STATUS_IGNORE);
     }},
    {"Waitsome",
     [count = 0, indices = std::array<int, kRequests>()](Handles& all) mutable {
       MPI_Waitsome(kRequests, all.data(), &count, indices.data(), MPI_STATUSES_IGNORE);
     }},
    {"Test",
     [done = 0](Handles& all) mutable {
       for (MPI_Request& one : all) MPI_Test(&one, &done, MPI_STATUS_IGNORE);
     }},
    {"Testall",
     [done = 0](Handles& all) mutable {
       MPI_Testall(kRequests, all.data(), &done, MPI_STATUSES_IGNORE);
     }},
    {"Testany",
     [index = 0, done = 0](Handles& all) mutable {
       MPI_Testany(kRequests, all.data(), &index, &done, MPI_STATUS_IGNORE);
     }},
    {"Testsome",
     [count = 0, indices = std::array<int, kRequests>()](Handles& all) mutable {
       MPI_Testsome(kRequests, all.data(), &count, indices.data(), MPI_STATUSES_IGNORE);
     }},
    {"Request_get_status", [done = 0](Handles& all) mutable {
       for (MPI_Request& one : all) {
         MPI_Request_get_status(one, &done, MPI_STATUS_IGNORE);
         if (done) MPI_Wait(&one, MPI_STATUS_IGNORE);
       }
     }}};

void complete(Handles& handles, const std::function<void(Handles&)>& way) {
  while (std::ranges::count(handles, MPI_REQUEST_NULL) < kRequests) {
    way(handles);
    std::this_thread::yield();
  }
}

class Requests : public MpiJob {};

TEST_F(Requests, MixWithMpisOwnInEveryWaitAndTest) {
  for (const auto& [name, way] : kWays) {
    double scalar = telltale(comm);
    std::vector<double> vector(20'000, scalar);
    int received = -1;
    Handles handles;
    MPI_Irecv(&received, 1, MPI_INT, previous, 0, comm, &handles[0]);
    MPI_Iallreduce(MPI_IN_PLACE, vector.data(), vector.size(), MPI_DOUBLE, MPI_SUM, comm,
                   &handles[3]);
    MPI_Iallreduce(MPI_IN_PLACE, &scalar, 1, MPI_DOUBLE, MPI_SUM, comm, &handles[1]);
    MPI_Isend(&rank, 1, MPI_INT, next, 0, comm, &handles[2]);
    complete(handles, way);
    EXPECT_EQ(received, previous) << name;
    EXPECT_EQ(scalar, kExactSum) << name;
    EXPECT_THAT(vector, testing::Each(kExactSum)) << name;
  }
}

TEST_F(Requests, WaitanyReturnsAMessageWhileTheCollectiveCannotComplete) {
  MPI_Request handles[2];
  if (rank == 0) {
    MPI_Ibarrier(comm, &handles[0]);
    MPI_Irecv(nullptr, 0, MPI_INT, 1, 0, comm, &handles[1]);
    int index = -1;
    MPI_Waitany(2, handles, &index, MPI_STATUS_IGNORE);
    EXPECT_EQ(index, 1);
    MPI_Send(nullptr, 0, MPI_INT, 1, 0, comm);
  } else {
    if (rank == 1)
      MPI_Sendrecv(nullptr, 0, MPI_INT, 0, 0, nullptr, 0, MPI_INT, 0, 0, comm, MPI_STATUS_IGNORE);
    MPI_Ibarrier(comm, &handles[0]);
  }
  EXPECT_EQ(MPI_Wait(&handles[0], MPI_STATUS_IGNORE), MPI_SUCCESS);
}

// The unmatched message would satisfy a probe of the world, which then makes no progress.
TEST_F(Requests, ALongSendCompletesWhileItsReceiverWaitsInTheShim) {
  std::vector<char> message(1 << 20, static_cast<char>(rank));
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 1) MPI_Send(nullptr, 0, MPI_INT, 0, 7, MPI_COMM_WORLD);
  if (rank == 0) MPI_Probe(1, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) MPI_Irecv(message.data(), message.size(), MPI_CHAR, 1, 0, comm, &request);
  if (rank == 1) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  if (rank == 1) MPI_Send(message.data(), message.size(), MPI_CHAR, 0, 0, comm);
  MPI_Barrier(comm);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 0) MPI_Recv(nullptr, 0, MPI_INT, 1, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  EXPECT_EQ(message.back(), rank == 0 ? 1 : rank);
}

TEST_F(Requests, AStreamedVectorAdvancesWhileARankBlocksInAReceive) {
  std::vector<double> vector(3'000'000, 1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(MPI_IN_PLACE, vector.data(), vector.size(), MPI_DOUBLE, MPI_SUM, comm, &request);
  if (rank != 1) MPI_Recv(nullptr, 0, MPI_INT, 1, 0, comm, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int other = 0; rank == 1 && other < size; ++other) {
    if (other != rank) MPI_Send(nullptr, 0, MPI_INT, other, 0, comm);
  }
  EXPECT_EQ(std::ranges::count(vector, size), vector.size());
}

TEST_F(Requests, OutliveTheirCommunicator) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(comm, &copy);
  double value = telltale(copy);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, copy, &request);
  MPI_Comm_free(&copy);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(value, kExactSum);
}

}  // namespace
}  // namespace lc::test
