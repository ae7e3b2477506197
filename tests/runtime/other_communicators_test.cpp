// What a communicator must not suffer from the calls on a process's other ones.

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using BesideOthers = Job;

// The last of four nodes is no witness, so none of its messages meets the others' barrier.
TEST_F(BesideOthers, CallsThatDifferFailOnACommunicatorThatWasIdle) {
  latecomer::Communicator busy = comm.dup();
  keep_busy(busy);
  std::vector<double> blocks(size);
  const lc_status status =
      comm.node(rank) == comm.node(size - 1)
          ? lc_alltoall(comm.get(), blocks.data(), blocks.data(), 1, LC_FLOAT64)
          : lc_barrier(comm.get());
  EXPECT_EQ(status, LC_ERR_FAILED);
  EXPECT_EQ(failure_of([&] { comm.barrier(); }).failure().cause, LC_CAUSE_MISMATCH);
}

// Each free leaves the pair messages for a communicator that they do not know, as rank 2's is.
TEST_F(BesideOthers, AShrinkAwaitsSurvivorsThatFirstFreeManyOthers) {
  auto pair = comm.split(rank < 2 ? 0 : -1, 0);
  comm.barrier();
  if (rank == 3) {
    std::this_thread::sleep_for(200ms);
    std::_Exit(0);
  }
  failure_of([&] { comm.barrier(); });
  if (pair) std::this_thread::sleep_for(500ms);
  for (int round = 0; pair && round < 1500; ++round) {
    latecomer::Communicator copy = pair->dup();
    for (int sum = 0; sum < 16; ++sum) EXPECT_EQ(copy.allreduce(1), 2);
  }
  EXPECT_EQ(comm.shrink().allreduce(1), 3);
  failure_of([] { world().barrier(); });
}

}  // namespace
}  // namespace lc::test
