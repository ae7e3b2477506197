#include <sys/mman.h>

#include <future>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class Errors : public Job {
 protected:
  void SetUp() override {
    if (size < 2) GTEST_SKIP() << "one rank cannot disagree";
  }

  // One collective succeeds, and in the second the last rank does something else.
  template <typename Usual, typename Odd>
  void expect_mismatch(Usual usual, Odd odd) {
    latecomer::Communicator doomed = comm.dup();
    int one = 1;
    latecomer::Request before = doomed.iallreduce({&one, 1}, std::span(&one, 1));
    const latecomer::Failed failed =
        failure_of([&] { rank == size - 1 ? odd(doomed) : usual(doomed); });
    before.wait();
    EXPECT_EQ(one, size);
    EXPECT_EQ(failed.failure().cause, LC_CAUSE_MISMATCH) << failed.what();
    EXPECT_EQ(failed.failure().sequence, 2);
    EXPECT_THAT(failed.failure().ranks, Contains(size - 1));
    EXPECT_THAT(failed.what(),
                HasSubstr("rank " + std::to_string(rank) + " on " + comm.host(rank)));
    EXPECT_THAT(failed.what(), HasSubstr("collective #"));
    EXPECT_EQ(lc_barrier(doomed.get()), LC_ERR_FAILED);
  }
};

auto allreduce(size_t count, lc_op op = LC_SUM) {
  return [=](latecomer::Communicator& comm) {
    std::vector<double> data(count);
    comm.allreduce(data, data, op);
  };
}

TEST_F(Errors, RanksDisagreeOnTheCount) {
  expect_mismatch(allreduce(1), allreduce(2));
  expect_mismatch(allreduce(600'000), allreduce(1));
  expect_mismatch(allreduce(1000), allreduce(2'000'000));
}

// The last rank comes last, with more pieces than the first has made room for.
TEST_F(Errors, ALateRanksVectorIsLonger) {
  expect_mismatch(allreduce(1000), [](auto& doomed) {
    std::this_thread::sleep_for(50ms);
    allreduce(500'000)(doomed);
  });
}

TEST_F(Errors, RanksDisagreeOnTheOperationOrType) {
  expect_mismatch(allreduce(5000), allreduce(5000, LC_MAX));
  expect_mismatch(allreduce(1), [](auto& doomed) { (void)doomed.allreduce(int64_t{1}); });
  expect_mismatch(allreduce(0), [](auto& doomed) { doomed.barrier(); });
}

// The other nodes come to the barrier only once they have their error.
TEST_F(Errors, ANodesRanksDisagreeAndThenWaitForAnotherCommunicator) {
  const auto sum_then_barrier = [this](size_t count) {
    return [this, count](latecomer::Communicator& doomed) {
      std::vector<double> data(count);
      const bool is_on_last_node = comm.node(rank) == comm.node(size - 1);
      const latecomer::Failed failed = failure_of([&] {
        latecomer::Request sum = doomed.iallreduce(data, data);
        if (is_on_last_node) comm.barrier();
        sum.wait();
      });
      if (!is_on_last_node) comm.barrier();
      throw latecomer::Failed(failed);
    };
  };
  expect_mismatch(sum_then_barrier(1), sum_then_barrier(2));
  expect_mismatch(sum_then_barrier(1), sum_then_barrier(100'000));
}

TEST_F(Errors, RanksDivideTheSameTotalDifferently) {
  const auto all_from = [&](int source) {
    return [=, this](latecomer::Communicator& doomed) {
      std::vector<uint64_t> counts(size);
      counts[source] = 1;
      double value = 0;
      lc_allgatherv(doomed.get(), &value, &value, counts.data(), LC_FLOAT64);
      doomed.barrier();
    };
  };
  expect_mismatch(all_from(0), all_from(1));
}

// Each pair has one hash in its low 32 bits: the first by chained `mix`, the second by fingerprint.
using CountLists = Errors;
TEST_F(CountLists, DifferThoughTheirHashesAreAlike) {
  const auto gather = [](std::array<uint64_t, 3> counts) {
    return [=](latecomer::Communicator& doomed) {
      std::vector<double> in(600);
      std::vector<double> out(600);
      lc_allgatherv(doomed.get(), in.data(), out.data(), counts.data(), LC_FLOAT64);
      doomed.barrier();
    };
  };
  expect_mismatch(gather({81, 400, 119}), gather({125, 443, 32}));
  expect_mismatch(gather({97, 329, 174}), gather({125, 212, 263}));
}

TEST_F(Errors, RanksMoveDifferentTypesOfOneSize) {
  std::vector<float> floats(size);
  std::vector<int32_t> integers(size);
  expect_mismatch([&](auto& doomed) { doomed.broadcast(floats, 0); },
                  [&](auto& doomed) { doomed.broadcast(integers, 0); });
  expect_mismatch(
      [&](auto& doomed) {
        doomed.allgather({&floats[rank], 1}, floats);
      },
      [&](auto& doomed) {
        doomed.allgather({&integers[rank], 1}, integers);
      });
}

TEST_F(Errors, HaloListsDoNotMatch) {
  std::array<double, 4> block{};
  const auto nothing = [](auto& doomed) { doomed.halo({}, {}); };
  const std::array send{latecomer::send_to(0, block)};
  const std::array receive{latecomer::receive_from(0, block)};
  expect_mismatch(nothing, [&](auto& doomed) { doomed.halo(send, {}); });
  expect_mismatch(nothing, [&](auto& doomed) { doomed.halo({}, receive); });
}

TEST_F(Errors, HaloTagsDoNotMatch) {
  std::array<double, 4> block{};
  const std::array receive{latecomer::receive_from(rank == 0 ? size - 1 : LC_NO_RANK, 7, block)};
  const std::array send{latecomer::send_to(0, 8, block)};
  expect_mismatch([&](auto& doomed) { doomed.halo_tagged({}, receive); },
                  [&](auto& doomed) { doomed.halo_tagged(send, {}); });
}

TEST_F(Errors, AListenerHearsOfAFailureWithoutACollective) {
  latecomer::Communicator doomed = comm.dup();
  std::promise<std::string> heard[2];
  const auto notify = [](lc_cause cause, const char* text, void* promise) {
    EXPECT_EQ(cause, LC_CAUSE_ABORTED);
    static_cast<std::promise<std::string>*>(promise)->set_value(text);
  };
  lc_comm_on_failure(doomed.get(), notify, &heard[0]);
  comm.barrier();
  if (rank == 1) lc_comm_abort(doomed.get());
  EXPECT_THAT(heard[0].get_future().get(), HasSubstr("aborted by rank 1"));
  lc_comm_on_failure(doomed.get(), notify, &heard[1]);
  EXPECT_THAT(heard[1].get_future().get(), HasSubstr("aborted by rank 1"));
  EXPECT_EQ(lc_barrier(doomed.get()), LC_ERR_FAILED);
}

TEST_F(Errors, AFreeReportsARequestThatHadFailedAsItStarted) {
  for (const bool waits : {false, true}) {
    lc_comm* doomed = nullptr;
    EXPECT_EQ(lc_comm_dup(comm.get(), &doomed), LC_OK);
    std::promise<void> heard;
    const auto notify = [](lc_cause, const char*, void* promise) {
      static_cast<std::promise<void>*>(promise)->set_value();
    };
    lc_comm_on_failure(doomed, notify, &heard);
    comm.barrier();
    if (rank == 0) lc_comm_abort(doomed);
    heard.get_future().wait();
    lc_request* request = nullptr;
    EXPECT_EQ(lc_ibarrier(doomed, &request), LC_OK);
    if (waits) lc_wait(&request);
    EXPECT_EQ(lc_comm_free(doomed), waits ? LC_OK : LC_ERR_FAILED);
    lc_wait(&request);
  }
}

TEST_F(Errors, OneRanksBadArgumentsDoNotLeaveTheOthersWaiting) {
  expect_mismatch(allreduce(1), [](auto& doomed) {
    double out = 0;
    EXPECT_EQ(lc_allreduce(doomed.get(), nullptr, &out, 1, LC_FLOAT64, LC_SUM), LC_ERR_ARGUMENT);
    doomed.barrier();
  });
}

TEST_F(Errors, AHaloWithANegativeLengthTakesItsPlace) {
  const auto nothing = [](auto& doomed) { doomed.halo({}, {}); };
  expect_mismatch(nothing, [&](auto& doomed) {
    const lc_halo_send send{};
    EXPECT_EQ(lc_halo(doomed.get(), &send, -1, nullptr, 0), LC_ERR_ARGUMENT);
    nothing(doomed);
  });
}

// Rank 0 waits alone, and so calls the hook.
TEST_F(Errors, AnExceptionFromTheIdleHookFailsTheCommunicator) {
  static bool throws = false;
  lc_config config = LC_CONFIG_INIT;
  config.idle = [](void* /*context*/) {
    if (std::exchange(throws, false)) throw std::logic_error("the hook's own");
  };
  lc_comm* doomed = nullptr;
  EXPECT_EQ(lc_init(&config, &doomed), LC_OK);
  comm.barrier();
  throws = rank == 0;
  if (rank != 0) comm.barrier();
  EXPECT_EQ(lc_barrier(doomed), LC_ERR_FAILED);
  EXPECT_THAT(lc_last_error(), HasSubstr("the hook's own"));
  if (rank == 0) comm.barrier();
  lc_comm_free(doomed);
}

TEST_F(Errors, BadArgumentsOnEveryRankLeaveTheCommunicatorWorking) {
  std::array<double, 8> data{};
  const auto expect_refused = [](lc_status status, const char* text) {
    EXPECT_EQ(status, LC_ERR_ARGUMENT);
    EXPECT_THAT(lc_last_error(), HasSubstr(text));
  };
  lc_comm* c = comm.get();
  double* p = data.data();
  expect_refused(lc_allreduce(c, p, nullptr, 4, LC_FLOAT64, LC_SUM), "output buffer is null");
  expect_refused(lc_allreduce(c, p, p + 1, 4, LC_FLOAT64, LC_SUM), "overlap");
  expect_refused(lc_allreduce(c, p, p, 4, LC_FLOAT64, LC_BIT_OR), "not defined");
  expect_refused(lc_allreduce(c, p, p, UINT64_MAX, LC_FLOAT64, LC_SUM), "too large");
  expect_refused(lc_broadcast(c, p, 4, LC_FLOAT64, size), "root");
  expect_refused(lc_ibarrier(c, nullptr), "request");
  const lc_halo_send stranger{-1, p, 8};
  expect_refused(lc_halo(c, &stranger, 1, nullptr, 0), "neighbour");
  const lc_tagged_send mislabelled{0, 32768, p, 8};
  expect_refused(lc_halo_tagged(c, &mislabelled, 1, nullptr, 0), "tag");
  // A GPU's memory looks like this from the host.
  void* device = mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  expect_refused(lc_allreduce(c, device, p, 4, LC_FLOAT64, LC_SUM), "on a GPU");
  expect_refused(lc_allreduce(c, p, device, 4, LC_FLOAT64, LC_SUM), "on a GPU");
  const lc_halo_receive on_device{.rank = 0, .data = device, .bytes = 8};
  expect_refused(lc_halo(c, nullptr, 0, &on_device, 1), "on a GPU");
  munmap(device, 4096);
  expect_refused(lc_barrier(nullptr), "communicator is null");
  expect_refused(lc_release(c, p), "no such shared result");
  expect_refused(lc_free(c, p), "lc_alloc");
  void* buffer = nullptr;
  EXPECT_EQ(lc_alloc(c, uint64_t{1} << 60, &buffer), LC_ERR_RESOURCE);
  EXPECT_EQ(comm.allreduce(1), size);
}

// Over a fabric the block waits in memory that all communicators share.
TEST_F(Errors, AHaloThatSucceededIsIntactForARankThatComesForItLate) {
  if (size < 3) return;
  std::optional<latecomer::Communicator> doomed = comm.dup();
  latecomer::Communicator others = *comm.split(rank == 1 ? 1 : 0, rank);
  std::vector<double> block(2000);
  const auto start = [&](latecomer::Communicator& on, int to, double value) {
    const bool sends = on.rank() == on.size() - 1;
    if (sends) std::ranges::fill(block, value);
    const std::array send{latecomer::send_to(to, block)};
    const std::array receive{latecomer::receive_from(on.size() - 1, block)};
    return on.ihalo(std::span(send).first(sends), std::span(receive).first(on.rank() == to));
  };
  for (int i = 0; i < 3; ++i) start(*doomed, 1, 1).wait();
  latecomer::Request late = start(*doomed, 1, 2);
  if (rank != 1) {
    late.wait();
    others.barrier();
    doomed->abort();
    doomed.reset();
    for (int i = 0; i < 20; ++i) start(others, 0, 3).wait();
  }
  comm.barrier();
  if (rank != 1) return;
  late.wait();
  EXPECT_THAT(block, testing::Each(2));
  doomed->abort();
}

TEST_F(Errors, SurvivorsOfAnAbortShrinkAndGoOn) {
  if (rank == 0) comm.abort();
  const latecomer::Failed failed = failure_of([&] { comm.barrier(); });
  EXPECT_EQ(failed.failure().cause, LC_CAUSE_ABORTED);
  EXPECT_THAT(failed.failure().ranks, ElementsAre(0));
  if (rank == 0) {
    lc_comm* none = nullptr;
    EXPECT_EQ(lc_comm_shrink(comm.get(), &none), LC_ERR_NO_QUORUM);
    return;
  }
  dawdle();
  latecomer::Communicator rest = comm.shrink();
  EXPECT_EQ(rest.rank(), rank - 1);
  EXPECT_EQ(rest.job_rank(rest.rank()), rank);
  EXPECT_EQ(rest.job_rank(rest.size()), -1);
  std::vector<double> data = input_of(rest.rank(), 50'000);
  rest.allreduce(data, data);
  EXPECT_TRUE(data == total_of(size - 1, data.size()));
}

// On one node each rank decides small operations for itself, and the ledger lags far behind.
TEST_F(Errors, AnAbortAtAnyMomentEndsTheSameCallOnEveryRank) {
  for (int round = 0; round < 12; ++round) {
    latecomer::Communicator doomed = comm.dup();
    int successes = 0;
    {
      const std::jthread saboteur([&] {
        std::this_thread::sleep_for(round * 700us);
        if (rank == round % size) doomed.abort();
      });
      failure_of([&] {
        for (;; ++successes) {
          const size_t count = round % 2 == 1 && successes % 5 == 4 ? 5000 : 1 + successes % 40;
          std::vector<double> data = input_of(rank, count);
          doomed.allreduce(data, data);
          EXPECT_TRUE(data == total_of(size, count));
        }
      });
    }
    EXPECT_EQ(comm.allreduce(successes, LC_MAX), successes);
  }
}

// The one that quits runs on, so no silence gives it away.
TEST_F(Errors, ASurvivorThatFreesInsteadOfShrinkingIsLostToTheRest) {
  if (size < 5) GTEST_SKIP() << "the rest must keep a quorum";
  for (const int quitter : {1, size - 1}) {
    latecomer::Communicator doomed = comm.dup();
    if (rank == 0) doomed.abort();
    failure_of([&] { doomed.barrier(); });
    if (rank == 0 || rank == quitter) {
      const latecomer::Communicator freed = std::move(doomed);
    } else {
      latecomer::Communicator rest = doomed.shrink();
      const latecomer::Failed failed = failure_of([&] { rest.barrier(); });
      EXPECT_EQ(failed.failure().cause, LC_CAUSE_LOST);
      EXPECT_THAT(failed.failure().ranks, ElementsAre(quitter - 1));
      EXPECT_EQ(rest.shrink().allreduce(1), size - 2);
    }
    comm.barrier();
  }
}

// The late ones wait for the early one to have its error, which needs their votes.
TEST_F(Errors, SurvivorsThatHaveYetToShrinkStillNoticeAndAgreeOnALoss) {
  if (size < 5) GTEST_SKIP() << "the rest must keep a quorum";
  const int early = 1;
  const int quitter = size - 2;
  latecomer::Communicator doomed = comm.dup();
  if (rank == 0) doomed.abort();
  failure_of([&] { doomed.barrier(); });
  if (rank == quitter) {
    std::this_thread::sleep_for(500ms);  // It is keeping watch by then.
    const latecomer::Communicator freed = std::move(doomed);
  }
  if (rank != early) comm.barrier();
  if (rank == 0 || rank == quitter) return;

  latecomer::Communicator rest = doomed.shrink();
  const latecomer::Failed failed = failure_of([&] { rest.barrier(); });
  if (rank == early) comm.barrier();
  EXPECT_THAT(failed.failure().ranks, ElementsAre(quitter - 1));
  EXPECT_EQ(rest.shrink().allreduce(1), size - 2);
}

TEST_F(Errors, TheDumpSaysWhoIsAwaited) {
  latecomer::Communicator side = comm.dup();
  latecomer::Request request;
  if (rank == 0) {
    request = comm.ibarrier();
    const int file = memfd_create("dump", 0);
    comm.dump(file);
    std::string text(4096, ' ');
    text.resize(pread(file, text.data(), text.size(), 0));
    close(file);
    EXPECT_THAT(text, HasSubstr("#2 barrier"));
    EXPECT_THAT(text, HasSubstr(comm.node(1) == 0 ? "waiting for rank" : "waiting for"));
  }
  side.barrier();
  rank == 0 ? request.wait() : comm.barrier();
}

TEST_F(Errors, TheDeadlineNamesTheRankThatNeverCame) {
  lc_config config = LC_CONFIG_INIT;
  config.deadline_s = 3;
  latecomer::Communicator impatient = latecomer::Communicator::init(config);
  const auto enter = [&] { return failure_of([&] { impatient.barrier(); }).failure(); };
  latecomer::Failure failure{};
  if (rank != size - 1) failure = enter();
  comm.barrier();
  if (rank == size - 1) failure = enter();
  EXPECT_EQ(failure.cause, LC_CAUSE_DEADLINE);
  EXPECT_THAT(failure.ranks, ElementsAre(size - 1));
}

}  // namespace
}  // namespace lc::test
