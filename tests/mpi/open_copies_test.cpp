// Calls between MPI_Comm_idup and its wait. If one of them lets Open MPI make progress, the copy's
// own collectives meet the program's.

#include <deque>
#include <thread>

#include "mpi/sums.hpp"

namespace lc::test {
namespace {

// `begin()` makes the calls, and `end()` waits for them. Between them comes a sum that is MPI's.
template <typename Begin, typename End>
void expect_no_crossing(MPI_Comm parent, Begin begin, End end) {
  for (int turn = 0; turn < 4; ++turn) {
    if (rank_in(everyone) == turn) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    const int atoms = 1000 + rank_in(everyone);
    int all_atoms = 0;
    MPI_Comm_idup(parent, &copy, &requests[0]);
    begin();
    MPI_Iallreduce(&atoms, &all_atoms, 1, MPI_INT, MPI_SUM, parent, &requests[1]);
    MPI_Waitall(2, requests, statuses);
    end();
    EXPECT_EQ(all_atoms, 4006);
    MPI_Comm_free(&copy);
  }
}

void expect_sums_to_keep_clear(MPI_Comm parent, MPI_Comm summed_on, int count) {
  std::deque<Allreduce> sums;
  for (int i = 0; i < 12; ++i) sums.emplace_back(summed_on, i == 0 ? count : 1);
  const auto begin = [&] {
    for (Allreduce& sum : sums) {
      sum.begin();
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  };
  expect_no_crossing(parent, begin, [&] {
    for (Allreduce& sum : sums) MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
    EXPECT_TRUE(std::ranges::all_of(sums, &Allreduce::is_exact));
  });
}

TEST(OpenCopy, IsNotDisturbedBySumsThatAreTaken) {
  expect_sums_to_keep_clear(everyone, everyone, 1);
}

TEST(OpenCopy, NorByThoseThatAreCarried) {
  MPI_Comm not_set_up = idup_of(everyone);
  expect_sums_to_keep_clear(not_set_up, not_set_up, 1);
  expect_sums_to_keep_clear(everyone, not_set_up, 40'000);
  MPI_Comm_free(&not_set_up);
}

TEST(OpenCopy, NorByMakingAPersistentSum) {
  MPI_Comm another = idup_of(everyone);
  for (const MPI_Comm comm : {everyone, another}) {
    Allreduce sum(comm, 1);
    const auto begin = [&] {
      sum.make_persistent();
      MPI_Start(&sum.request);
    };
    expect_no_crossing(everyone, begin, [&] {
      MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
      MPI_Request_free(&sum.request);
      EXPECT_TRUE(sum.is_exact());
    });
  }
  MPI_Comm_free(&another);
}

TEST(OpenCopy, NorByBufferedSends) {
  const auto begin = [] {
    for (int i = 0; i < 20; ++i) {
      MPI_Bsend(nullptr, 0, MPI_INT, MPI_PROC_NULL, 0, everyone);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  };
  expect_no_crossing(everyone, begin, [] {});
}

}  // namespace
}  // namespace lc::test
