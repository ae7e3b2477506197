// No shrink may go on beside a rejoin, from whichever of the job's worlds it comes.

#include "bootstrap/rejoin_request.hpp"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

using latecomer::Communicator;

void fail_by_rank_1(Communicator& comm) {
  comm.barrier();
  if (comm.rank() == 1) comm.abort();
  EXPECT_EQ(lc_barrier(comm.get()), LC_ERR_FAILED);
}

void expect_no_shrink(Communicator& failed) {
  lc_comm* smaller = nullptr;
  EXPECT_EQ(lc_comm_shrink(failed.get(), &smaller), LC_ERR_NO_QUORUM);
  lc_comm_free(smaller);
}

TEST(Rivals, ARejoinSupersedesEveryOlderWorld) {
  Communicator first = Communicator::init();
  Communicator second = Communicator::init();
  second.barrier();
  fail_by_rank_1(first);
  fail_by_rank_1(second);
  Communicator new_first = first.rejoin();
  expect_no_shrink(second);

  // The two new worlds are of one age.
  Communicator new_second = second.rejoin();
  fail_by_rank_1(new_first);
  if (new_first.rank() != 1) {
    EXPECT_EQ(new_first.shrink().allreduce(1), first.size() - 1);
  }
  new_second.barrier();
}

TEST(Rivals, ARejoinThroughAnOldHandleSupersedesTheLatestWorld) {
  Communicator first = Communicator::init();
  Communicator beside = Communicator::init();
  fail_by_rank_1(beside);
  fail_by_rank_1(first);
  Communicator second = first.rejoin();
  fail_by_rank_1(second);
  Communicator third = first.rejoin();
  expect_no_shrink(second);

  // A world that has missed those rejoins is not born superseded.
  Communicator new_beside = beside.rejoin();
  fail_by_rank_1(new_beside);
  if (new_beside.rank() != 1) {
    EXPECT_EQ(new_beside.shrink().allreduce(1), first.size() - 1);
  }
  third.barrier();
}

TEST(Rivals, ARejoinSupersedesAWorldOfItsOwnAgeThatHasFailed) {
  Communicator first = Communicator::init();
  Communicator second = Communicator::init();
  fail_by_rank_1(first);
  Communicator new_first = first.rejoin();
  fail_by_rank_1(new_first);
  fail_by_rank_1(second);
  Communicator new_second = second.rejoin();
  expect_no_shrink(new_first);
}

TEST(Rivals, AMinorityMayNotShrinkAWorldFromTheCallersAllgather) {
  Communicator world = Communicator::init();
  lc_config config = LC_CONFIG_INIT;
  config.rank = world.rank();
  config.size = world.size();
  config.allgather = [](const void* in, void* out, size_t bytes, void* context) -> int {
    return lc_allgather(static_cast<lc_comm*>(context), in, out, bytes, LC_BYTE);
  };
  config.allgather_context = world.get();
  Communicator callers = Communicator::init(config);
  if (std::optional<Communicator> pair = callers.split(world.rank() < 2 ? 0 : -1, 0)) {
    fail_by_rank_1(*pair);
    ::setenv(bootstrap::kRestartableVariable, "2", 1);  // As on several machines.
    expect_no_shrink(*pair);
    ::unsetenv(bootstrap::kRestartableVariable);
  }
}

}  // namespace
}  // namespace lc::test
