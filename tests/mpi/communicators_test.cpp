#include <algorithm>
#include <filesystem>
#include <numeric>
#include <thread>

#include "mpi/job.hpp"

namespace lc::test {
namespace {

size_t open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

class Communicators : public MpiJob {
 protected:
  MPI_Comm split(int color, int key) const {
    MPI_Comm part = MPI_COMM_NULL;
    MPI_Comm_split(comm, color, key, &part);
    return part;
  }
};

TEST_F(Communicators, APartWorksWithoutTheOtherRanks) {
  MPI_Comm part = split(rank == 0 ? MPI_UNDEFINED : 0, -rank);
  if (rank == 0) return;
  EXPECT_EQ(telltale_sum(part), kExactSum);
  int first = rank;
  MPI_Bcast(&first, 1, MPI_INT, 0, part);
  EXPECT_EQ(first, size - 1);
  MPI_Comm_free(&part);
}

#ifdef MPICH  // Open MPI's handle would be a dangling pointer.
TEST_F(Communicators, ACallOnAFreedOneGetsMpisOwnError) {
  MPI_Comm part = split(0, 0);
  const MPI_Comm stale = part;
  MPI_Comm_free(&part);
  for (MPI_Comm told : {MPI_COMM_WORLD, MPI_COMM_SELF})
    MPI_Comm_set_errhandler(told, MPI_ERRORS_RETURN);
  double value = 1;
  int kind = MPI_SUCCESS;
  MPI_Error_class(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, stale), &kind);
  EXPECT_EQ(kind, MPI_ERR_COMM);
  for (MPI_Comm told : {MPI_COMM_WORLD, MPI_COMM_SELF})
    MPI_Comm_set_errhandler(told, MPI_ERRORS_ARE_FATAL);
}
#endif

TEST_F(Communicators, FreeingWaitsForNobody) {
  MPI_Comm both[] = {split(0, 0), split(0, 0)};
  for (MPI_Comm one : both) EXPECT_EQ(telltale_sum(one), kExactSum);
  MPI_Comm_free(&both[rank % 2]);
  // The ranks have now parked different ones.
  MPI_Comm third = split(0, 0);
  EXPECT_EQ(telltale_sum(third), kExactSum);
  MPI_Comm_free(&third);
  MPI_Comm_free(&both[1 - rank % 2]);
}

TEST_F(Communicators, ManyGroupsInTurnUseBoundedResources) {
  const size_t before = open_descriptors();
  std::vector<int> keys(size);
  std::iota(keys.begin(), keys.end(), 0);
  for (int round = 0; round < 24; ++round, std::ranges::next_permutation(keys)) {
    const int rotated = keys[size - 1 - rank];
    MPI_Comm parts[] = {split(0, rotated), split(0, rotated), split(0, rotated)};
    for (MPI_Comm& part : parts) {
      EXPECT_EQ(telltale_sum(part), kExactSum);
      MPI_Comm_free(&part);
    }
  }
  EXPECT_LT(open_descriptors(), before + 50);
}

TEST_F(Communicators, AFirstNonblockingCallWaitsForNobody) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_idup(comm, &copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Recv(nullptr, 0, MPI_INT, 0, 0, comm, MPI_STATUS_IGNORE);
  MPI_Ibarrier(copy, &request);
  if (rank == 0) MPI_Send(nullptr, 0, MPI_INT, 1, 0, comm);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(telltale_sum(copy), kExactSum);
  MPI_Comm_free(&copy);
}

// With three nodes, ranks 0 and 3 share one. default_test looks at what became of these calls.
TEST_F(Communicators, EachHasAShapeOfItsOwnAndABarrierSetsItUp) {
  MPI_Comm pair = split(rank % 3 == 0, 0);
  int most = rank;
  MPI_Allreduce(MPI_IN_PLACE, &most, 1, MPI_INT, MPI_MAX, pair);
  EXPECT_EQ(most, rank % 3 == 0 ? 3 : 2);
  MPI_Comm_free(&pair);

  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_idup(comm, &copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Barrier(copy);
  double value = telltale(copy);
  MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(value, kExactSum);
  MPI_Comm_free(&copy);
}

TEST_F(Communicators, AnIntercommunicatorIsLeftToMpi) {
  MPI_Comm half = split(rank % 2, 0);
  MPI_Comm bridge = MPI_COMM_NULL;
  MPI_Intercomm_create(half, 0, comm, 1 - rank % 2, 0, &bridge);
  const int parity = rank % 2;
  int theirs = -1;
  MPI_Allreduce(&parity, &theirs, 1, MPI_INT, MPI_MAX, bridge);
  EXPECT_EQ(theirs, 1 - parity);
  MPI_Comm_free(&bridge);
  MPI_Comm_free(&half);
}

TEST_F(Communicators, ThreadsUseOneEach) {
  MPI_Comm copies[] = {split(0, 0), split(0, 0), split(0, 0)};
  std::vector<std::jthread> threads;
  for (MPI_Comm& copy : copies) {
    threads.emplace_back([&copy] {
      for (int i = 0; i < 50; ++i) {
        double value = telltale(copy);
        MPI_Request request = MPI_REQUEST_NULL;
        MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, copy, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        EXPECT_EQ(value, kExactSum);
      }
      MPI_Comm_free(&copy);
    });
  }
}

// As a library does that cleans up when a communicator goes. Copies inherit its attribute.
class Callbacks : public MpiJob {
 protected:
  Callbacks() {
    sums.clear();
    const auto on_free = [](MPI_Comm freed, int, void*, void*) -> int {
      sums.push_back(telltale_sum(freed));
      return MPI_SUCCESS;
    };
    MPI_Comm_create_keyval(MPI_COMM_DUP_FN, on_free, &key, nullptr);
    MPI_Comm_set_attr(comm, key, nullptr);
  }
  ~Callbacks() override { MPI_Comm_free_keyval(&key); }

  static inline std::vector<double> sums;
  int key = MPI_KEYVAL_INVALID;
};

TEST_F(Callbacks, MayMakeCollectivesOnTheCommunicatorThatIsFreed) {
  constexpr int kMoreThanCanBeInUse = 130;
  for (int round = 0; round < kMoreThanCanBeInUse; ++round) {
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Comm_dup(comm, &copy);
    MPI_Comm_free(&copy);
  }
  EXPECT_EQ(std::ranges::count(sums, kExactSum), kMoreThanCanBeInUse);
}

TEST_F(Callbacks, MayDoSoWhenARequestHasOutlivedIt) {
  for (int round = 1; round <= 3; ++round) {
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Comm_dup(comm, &copy);
    MPI_Request request = MPI_REQUEST_NULL;
    if (rank == 0) MPI_Recv_init(nullptr, 0, MPI_INT, 1, 0, copy, &request);
    MPI_Comm_free(&copy);
    if (rank == 0) MPI_Request_free(&request);
    EXPECT_EQ(std::ranges::count(sums, kExactSum), round);
  }
}

}  // namespace
}  // namespace lc::test
