// The library's own arithmetic is none of the program's business.

#include <cfenv>
#include <set>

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

// These sizes put a piece's length on the edge between two choices.
TEST(FloatTraps, NodesPlanAlikeUnderAnyRounding) {
  latecomer::Communicator world = latecomer::Communicator::init();
  std::fesetround(world.node(world.rank()) == 0 ? FE_TONEAREST : FE_DOWNWARD);
  for (const size_t count : {20'480, 40'960, 81'920}) {
    latecomer::Communicator comm = world.dup();
    const std::vector<double> in = input_of(comm.rank(), count);
    std::vector<double> out(count);
    for (int step = 0; step < 120; ++step) comm.allreduce(in, out);
    EXPECT_TRUE(out == total_of(comm.size(), count));
  }
  std::fesetround(FE_TONEAREST);
}

TEST(FloatTraps, TheIdleHookHasTheProgramsRounding) {
  std::set<int> seen{FE_UPWARD};
  lc_config config = LC_CONFIG_INIT;
  config.idle = [](void* modes) { static_cast<std::set<int>*>(modes)->insert(std::fegetround()); };
  config.idle_context = &seen;
  std::fesetround(FE_UPWARD);
  {
    latecomer::Communicator comm = latecomer::Communicator::init(config);
    if (comm.rank() == 0) std::this_thread::sleep_for(50ms);
    comm.barrier();
  }
  std::fesetround(FE_TONEAREST);
  EXPECT_THAT(seen, testing::ElementsAre(FE_UPWARD));
}

}  // namespace
}  // namespace lc::test
