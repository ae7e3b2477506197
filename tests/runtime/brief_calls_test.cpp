// Runs of blocking calls that are long enough for the engine's thread to nap, and for vectors to
// take a butterfly in slices.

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

}  // namespace
}  // namespace lc::test
