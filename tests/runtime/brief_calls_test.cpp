// Runs of blocking calls that are long enough for the engine's thread to nap, and for vectors to
// take a butterfly in slices.

#include "latecomer/extension.h"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

using BriefCalls = Job;

TEST_F(BriefCalls, GiveEverySumWhateverComesBetweenThem) {
  for (const size_t count : {1, 289, 1'031, 4'751, 8'191, 17'003}) {
    for (size_t call = 1; call <= 150; ++call) {
      auto values = tabulate(count, [&](size_t i) { return value_of(rank, i + call); });
      if (call % 16 == 0) dawdle();
      if (call % 100 == 0) {
        latecomer::Request request = comm.iallreduce(values, values);
        while (!request.test()) std::this_thread::yield();
      } else {
        comm.allreduce(values, values);
      }
      EXPECT_EQ(values, tabulate(count, [&](size_t i) { return sum_of(size, i + call); }));
    }
  }
}

// Rank 0 starts only once the others have run out of patience, and they must then be of use
// unasked.
TEST_F(BriefCalls, AStartThatHasBlockedInVainGoesOnByItself) {
  latecomer::Communicator side = comm.dup();
  for (const size_t count : {1, 5'000, 3'000'000}) {
    for (int call = 0; call < 100; ++call) comm.barrier();
    auto values = tabulate(count, [&](size_t i) { return value_of(rank, i); });
    if (rank == 0) side.barrier();
    lc_block_in_next_start(rank == 0 ? 600 : 1e-3);
    latecomer::Request request = comm.iallreduce(values, values);
    if (rank == 0) {
      EXPECT_TRUE(request.test());
    } else {
      side.barrier();
    }
    side.barrier();
    request.wait();
    EXPECT_EQ(values, tabulate(count, [&](size_t i) { return sum_of(size, i); }));
  }
}

}  // namespace
}  // namespace lc::test
