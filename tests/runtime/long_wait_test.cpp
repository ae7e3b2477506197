#include <sys/resource.h>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using LongWait = Job;

int64_t sleeps_so_far() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

// A look every 100 ms would make thirty.
TEST_F(LongWait, WakesARankRarelyUnlessItIsItsNodesFirst) {
  comm.barrier();
  if (rank == size - 1) std::this_thread::sleep_for(std::chrono::seconds(3));
  const int64_t before = sleeps_so_far();
  comm.barrier();
  EXPECT_TRUE(rank != 1 || sleeps_so_far() - before < 25) << sleeps_so_far() - before;
}

}  // namespace
}  // namespace lc::test
