#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string>

#include "latecomer/extension.h"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

using ::testing::AnyOf;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

// For four ranks, on one node or two.
class Deadline : public Job {
 protected:
  static latecomer::Communicator with_deadline(double seconds) {
    lc_config config = LC_CONFIG_INIT;
    config.deadline_s = seconds;
    return latecomer::Communicator::init(config);
  }

  // The ranks that are `late` come only once the others have had their error.
  template <typename Call>
  std::vector<int> blamed_in(Call call, bool late) {
    latecomer::Failure failure{};
    if (!late) failure = failure_of(call).failure();
    comm.barrier();
    if (late) failure = failure_of(call).failure();
    EXPECT_EQ(failure.cause, LC_CAUSE_DEADLINE);
    return failure.ranks;
  }

  // A late rank holds every slot of its node, so its neighbours cannot even post their next call.
  std::vector<int> blamed_with_all_slots_taken(bool late) {
    latecomer::Communicator impatient = with_deadline(2);
    std::array<int, 16> values{};
    std::vector<latecomer::Request> open;
    const auto start_all = [&] {
      for (int& value : values)
        open.push_back(impatient.iallreduce({&value, 1}, std::span(&value, 1)));
    };
    // The late ranks start theirs before the first can end, and so complete none.
    if (rank != 0) start_all();
    comm.barrier();
    if (rank == 0) start_all();
    std::vector<int> blamed = blamed_in([&] { impatient.barrier(); }, late);
    for (latecomer::Request& request : open) request.wait();
    return blamed;
  }
};

TEST_F(Deadline, NamesOnlyTheLateRankThatHoldsEverySlot) {
  EXPECT_THAT(blamed_with_all_slots_taken(rank == 3), ElementsAre(3));
}

TEST_F(Deadline, PassesThoughNoNodeHasAFreeSlot) {
  const std::vector<int> blamed = blamed_with_all_slots_taken(rank % 2 == 1);
  EXPECT_THAT(blamed, Not(IsEmpty()));
  EXPECT_THAT(blamed, Each(AnyOf(1, 3)));
}

TEST_F(Deadline, HoldsForABlockingCallOnACommunicatorThatWasIdle) {
  latecomer::Communicator impatient = with_deadline(2);
  latecomer::Communicator busy = impatient.dup();
  keep_busy(busy);
  EXPECT_THAT(blamed_in([&] { impatient.barrier(); }, rank == 3), ElementsAre(3));
}

TEST_F(Deadline, SparesARankWhoseCallAwaitsTheOutputOfItsEarlierOne) {
  latecomer::Communicator impatient = with_deadline(2);
  std::vector<double> table(8192);
  // Until this ends, the gather's time does not run. So the broadcast is the first to be overdue.
  if (rank == 3) std::this_thread::sleep_for(500ms);
  latecomer::Request first = impatient.ibarrier();
  const auto gather_and_broadcast = [&] {
    const double own = rank;
    std::array<lc_request*, 2> requests{};
    lc_igather(impatient.get(), &own, table.data(), 1, LC_FLOAT64, 0, &requests[0]);
    lc_ibroadcast(impatient.get(), table.data(), table.size(), LC_FLOAT64, 0, &requests[1]);
    lc_wait_all(requests.size(), requests.data());
    impatient.barrier();  // Throws the failure.
  };
  EXPECT_THAT(blamed_in(gather_and_broadcast, rank == 3), ElementsAre(3));
  first.wait();
}

TEST_F(Deadline, SparesRanksThatWaitInAnEarlierCall) {
  latecomer::Communicator impatient = with_deadline(2);
  std::vector<double> forces(8192);
  const auto barrier_and_sum = [&] {
    std::array<lc_request*, 2> requests{};
    lc_ibarrier(impatient.get(), &requests[0]);
    if (rank != 0) lc_wait(&requests[0]);
    lc_iallreduce(impatient.get(), forces.data(), forces.data(), forces.size(), LC_FLOAT64, LC_SUM,
                  &requests[1]);
    lc_wait_all(requests.size(), requests.data());
    impatient.barrier();  // Throws the failure.
  };
  // Until this ends, the next barrier's time does not run.
  if (rank == 3) std::this_thread::sleep_for(500ms);
  latecomer::Request first = impatient.ibarrier();
  EXPECT_THAT(blamed_in(barrier_and_sum, rank == 3), ElementsAre(3));
  first.wait();
}

TEST_F(Deadline, MayBeKeptByTheCaller) {
  latecomer::Communicator own = comm.dup();
  lc_request* request = nullptr;
  if (rank != 3) lc_ibarrier(own.get(), &request);
  comm.barrier();
  const auto enter_overdue = [&] {
    for (int done = 0; request && lc_wait_for(&request, 0.1, &done) == LC_OK && !done;)
      EXPECT_EQ(lc_declare_overdue(request), LC_OK);
    own.barrier();  // Throws the failure.
  };
  EXPECT_THAT(blamed_in(enter_overdue, rank == 3), ElementsAre(3));
}

TEST_F(Deadline, CountsTheTimeBetweenTwoTests) {
  latecomer::Communicator impatient = with_deadline(2);
  const auto test_seldom = [&] {
    latecomer::Request request = impatient.ibarrier();
    for (int tests = 0; !request.test(); ++tests) {
      EXPECT_LT(tests, 12);
      std::this_thread::sleep_for(700ms);
    }
  };
  EXPECT_THAT(blamed_in(test_seldom, rank == 3), ElementsAre(3));
}

TEST_F(Deadline, LeavesOutAPauseOfTheWholeJob) {
  latecomer::Communicator impatient = with_deadline(3);
  std::vector<int> pids(size);
  pids[rank] = getpid();
  comm.allreduce(std::span<const int>(pids), std::span(pids));
  if (rank == 3) {
    std::string all;
    for (const int pid : pids) all += " " + std::to_string(pid);
    // The last sleep outlasts the quarantine, in which no engine looks at the deadline.
    const std::string pause =
        "sleep 0.2; kill -STOP" + all + "; sleep 3; kill -CONT" + all + "; sleep 1.2";
    EXPECT_EQ(std::system(pause.c_str()), 0);
  }
  EXPECT_NO_THROW(impatient.barrier());
}

// With LATECOMER_WAIT_FOR_STOPPED, and a timeout that lets the engines look for the absent first.
using StoppedPastDeadline = Deadline;

TEST_F(StoppedPastDeadline, ANeighbourWithSeveralCallsQueuedIsNotBlamed) {
  latecomer::Communicator impatient = with_deadline(2);
  int victim = rank == 3 ? getpid() : 0;
  comm.allreduce(std::span<const int>(&victim, 1), std::span(&victim, 1));
  std::vector<latecomer::Request> open;
  const auto start_one_more_than_fit = [&] {
    while (open.size() < 17) open.push_back(impatient.ibarrier());
  };
  if (rank != 0) start_one_more_than_fit();
  comm.barrier();
  if (rank == 0) {
    EXPECT_EQ(kill(victim, SIGSTOP), 0);
    std::this_thread::sleep_for(100ms);
    start_one_more_than_fit();
  }
  if (rank != 3) {
    EXPECT_THAT(failure_of([&] { impatient.barrier(); }).failure().ranks, ElementsAre(3));
  }
  if (rank == 0) kill(victim, SIGCONT);
  comm.barrier();
  failure_of([&] {
    for (latecomer::Request& request : open) request.wait();
  });
}

}  // namespace
}  // namespace lc::test
