// What latecomer.hpp adds to the C API: ownership, sizes and exceptions.

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using CppApi = Job;
using testing::ElementsAre;

TEST_F(CppApi, DroppingARequestWaitsForIt) {
  std::vector<double> values = input_of(rank, 100'000);
  dawdle();
  { const latecomer::Request dropped = comm.iallreduce(values, values); }
  EXPECT_EQ(values, total_of(size, values.size()));
}

TEST_F(CppApi, ASharedRequestMayMoveOrBeDroppedInFlight) {
  const std::vector<double> values = input_of(rank, 100'000);
  std::vector<latecomer::SharedRequest<double>> requests;
  while (requests.size() < 5) requests.push_back(comm.iallreduce_shared(values));
  requests.erase(requests.begin());
  while (!requests.back().test()) std::this_thread::yield();
  for (auto& request : requests) {
    EXPECT_TRUE(std::ranges::equal(request.wait(), total_of(size, values.size())));
  }
}

TEST_F(CppApi, RangesThatDoNotFitAreRefused) {
  std::vector<double> three(3);
  std::vector<double> none;
  EXPECT_THROW(comm.allreduce(three, none), latecomer::Error);
  EXPECT_THROW(comm.allreduce(none, three), latecomer::Error);
  EXPECT_THROW(comm.allgather(three, three), latecomer::Error);
  EXPECT_THROW(comm.allgather(none, three), latecomer::Error);
  EXPECT_THROW(comm.reduce_scatter(three, three), latecomer::Error);
  EXPECT_THROW(comm.reduce_scatter(three, none), latecomer::Error);
  EXPECT_EQ(comm.allreduce(1), size);
}

TEST_F(CppApi, OneRanksShortRangeFailsEveryone) {
  const std::vector<double> in(3);
  std::vector<double> out(rank == 1 ? 2 : 3);
  EXPECT_THROW(comm.allreduce(in, out), latecomer::Error);
  EXPECT_EQ(failure_of([&] { comm.barrier(); }).failure().cause, LC_CAUSE_MISMATCH);
}

TEST_F(CppApi, AnExceptionOnOneRankDoesNotLeaveTheOthersWaiting) {
  try {
    latecomer::Communicator inner = comm.dup();
    if (rank == 2) throw std::logic_error("only here");
    inner.barrier();
    ADD_FAILURE() << "the barrier succeeded";
  } catch (const latecomer::Failed& failed) {
    // The communicator is gone by now, and the failure is still readable.
    EXPECT_EQ(failed.failure().cause, LC_CAUSE_ABORTED);
    EXPECT_THAT(failed.failure().ranks, ElementsAre(2));
  } catch (const std::logic_error&) {
    EXPECT_EQ(rank, 2);
  }
  comm.barrier();
}

}  // namespace
}  // namespace lc::test
