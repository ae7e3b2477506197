// The library's own arithmetic is none of the program's business.

#include <cfenv>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

// From start-up to the end, long enough for the nodes to judge their links. The program's only
// arithmetic here is exact.
void run_a_job() {
  latecomer::Communicator comm = latecomer::Communicator::init();
  for (const size_t count : {1, 65'536}) {
    const std::vector<double> in = input_of(comm.rank(), count);
    std::vector<double> out(count);
    for (int step = 0; step < 50; ++step) comm.iallreduce(in, out).wait();
    EXPECT_TRUE(out == total_of(comm.size(), count));
  }
  lc_request* request = nullptr;
  EXPECT_EQ(lc_ibarrier(comm.get(), &request), LC_OK);
  for (int done = 0; done == 0;) EXPECT_EQ(lc_wait_for(&request, 1e-10, &done), LC_OK);
  EXPECT_EQ(lc_note_wait(comm.get(), NAN), LC_ERR_ARGUMENT);
}

TEST(FloatTraps, NoneIsSprungOrTakenAway) {
  std::feclearexcept(FE_ALL_EXCEPT);
  if (::feenableexcept(FE_ALL_EXCEPT) < 0) GTEST_SKIP() << "this processor has no traps";
  run_a_job();
  EXPECT_EQ(::fedisableexcept(FE_ALL_EXCEPT), FE_ALL_EXCEPT);
  EXPECT_EQ(std::fetestexcept(FE_ALL_EXCEPT), 0);
}

TEST(FloatTraps, TheFlagsAndTheRoundingStayAsTheyWere) {
  for (const int flags : {0, FE_DIVBYZERO | FE_UNDERFLOW}) {
    std::feclearexcept(FE_ALL_EXCEPT);
    std::feraiseexcept(flags);
    const int before = std::fetestexcept(FE_ALL_EXCEPT);
    std::fesetround(FE_UPWARD);
    run_a_job();
    EXPECT_EQ(std::fetestexcept(FE_ALL_EXCEPT), before);
    EXPECT_EQ(std::fegetround(), FE_UPWARD);
  }
  std::fesetround(FE_TONEAREST);
}

}  // namespace
}  // namespace lc::test
