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

TEST_F(CppApi, ARootDoesNotSucceedWithItsOutputUnwritten) {
  const std::vector<double> none;
  std::vector<double> three(3);
  EXPECT_THROW(comm.reduce(none, three, LC_SUM, 0), latecomer::Error);
}

// How many of the five requests take an input of this type.
template <typename In>
constexpr int requests_taking() {
  using Comm = latecomer::Communicator;
  using Out = std::span<double>;
  return requires(Comm comm) { comm.iallreduce(std::declval<In>(), Out()); } +
         requires(Comm comm) { comm.ireduce(std::declval<In>(), Out(), LC_SUM, 0); } +
         requires(Comm comm) { comm.ireduce_scatter(std::declval<In>(), Out()); } +
         requires(Comm comm) { comm.iallgather(std::declval<In>(), Out()); } +
         requires(Comm comm) { comm.iallreduce_shared(std::declval<In>()); };
}

template <typename Comm>
constexpr bool kTakesABracedList = requires(Comm comm, std::span<double> out) {
  comm.iallreduce({{1.0, 2.0}}, out);
};

TEST_F(CppApi, OnlyABlockingCallTakesATemporaryInput) {
  EXPECT_FALSE(kTakesABracedList<latecomer::Communicator>);
  EXPECT_EQ(requests_taking<std::vector<double>>(), 0);
  EXPECT_EQ(requests_taking<const std::vector<double>>(), 0);
  EXPECT_EQ((requests_taking<std::array<double, 3>>()), 0);
  EXPECT_EQ(requests_taking<std::initializer_list<double>>(), 0);
  EXPECT_EQ(requests_taking<latecomer::Buffer<double>>(), 0);
  EXPECT_EQ(requests_taking<const std::vector<double>&>(), 5);
  EXPECT_EQ((requests_taking<std::array<double, 3>&>()), 5);
  EXPECT_EQ(requests_taking<double(&)[3]>(), 5);
  EXPECT_EQ(requests_taking<latecomer::Buffer<double>&>(), 5);
  EXPECT_EQ(requests_taking<std::span<double>>(), 5);
  EXPECT_EQ(requests_taking<std::span<const double>>(), 5);
  EXPECT_EQ((requests_taking<std::span<const double, 3>>()), 5);

  std::vector<double> sum(1);
  comm.allreduce(std::vector{1.0}, sum);
  comm.iallreduce({sum.data(), 1}, sum).wait();
  EXPECT_THAT(sum, ElementsAre(size * size));
}

template <typename Request>
void expect_every_call_to_fail(Request& request) {
  EXPECT_THROW(request.wait(), latecomer::Failed);
  EXPECT_THROW(request.test(), latecomer::Failed);
  EXPECT_THROW(request.wait_local(), latecomer::Failed);
  EXPECT_THROW(request.test_local(), latecomer::Failed);
  Request moved = std::move(request);
  EXPECT_THROW(moved.wait(), latecomer::Failed);
}

TEST_F(CppApi, ARequestThatHasFailedNeverSucceeds) {
  std::vector<double> values(1 + rank);
  const std::vector<double> input(1);
  latecomer::Request tested = comm.iallreduce(values, values);
  latecomer::Request waited = comm.ibarrier();
  latecomer::SharedRequest<double> shared = comm.iallreduce_shared(input);
  EXPECT_THROW(while (!tested.test()) std::this_thread::yield(), latecomer::Failed);
  expect_every_call_to_fail(tested);
  expect_every_call_to_fail(waited);
  expect_every_call_to_fail(shared);
  tested = {};
  tested.wait();
}

TEST_F(CppApi, AnExceptionDoesNotWaitForRanksThatWaitForItElsewhere) {
  try {
    latecomer::Communicator summing = comm.dup();
    latecomer::Communicator meeting = comm.dup();
    comm.barrier();
    if (rank == 0) {
      const std::vector<double> values(4);
      const latecomer::SharedRequest<double> sum = summing.iallreduce_shared(values);
      throw std::logic_error("only here");
    }
    meeting.barrier();
    ADD_FAILURE() << "the barrier succeeded";
  } catch (const latecomer::Failed& failed) {
    EXPECT_EQ(failed.failure().cause, LC_CAUSE_ABORTED);
  } catch (const std::logic_error&) {
    EXPECT_EQ(rank, 0);
  }
  comm.barrier();
}

TEST_F(CppApi, AnExceptionsWaitsDoNotAddUpOverCommunicators) {
  using Clock = std::chrono::steady_clock;
  std::vector<latecomer::Communicator> stuck;
  while (stuck.size() < 10) stuck.push_back(comm.dup());
  latecomer::Communicator meeting = comm.dup();
  comm.barrier();
  if (rank == 0) {
    const Clock::time_point thrown = Clock::now();
    try {
      std::vector<latecomer::Request> requests;
      for (latecomer::Communicator& each : stuck) requests.push_back(each.ibarrier());
      throw std::logic_error("only here");
    } catch (const std::logic_error&) {
      EXPECT_LT(Clock::now() - thrown, std::chrono::seconds(2));
      meeting.abort();
    }
  }
  EXPECT_THROW(meeting.barrier(), latecomer::Failed);
  comm.barrier();
}

TEST_F(CppApi, AnExceptionSparesTheCommunicatorOfARequestThatEnds) {
  try {
    const latecomer::Request first = comm.ibarrier();
    comm.barrier();
    throw std::logic_error("caught at once");
  } catch (const std::logic_error&) {
    EXPECT_EQ(comm.allreduce(1), size);
  }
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

TEST_F(CppApi, AllgathervMovesAnyElement) {
  using Atom = std::array<int, 3>;
  std::vector<uint64_t> counts;
  std::vector<Atom> expected;
  for (int other = 0; other < size; ++other)
    expected.insert(expected.end(), counts.emplace_back(other), Atom{other, 1, 2});
  std::vector<Atom> all(expected.size());
  comm.allgatherv(std::vector(rank, Atom{rank, 1, 2}), all, counts);
  EXPECT_EQ(all, expected);
  EXPECT_THROW(comm.allgatherv(std::vector<Atom>(rank + 1), all, counts), latecomer::Error);
}

TEST_F(CppApi, NarrowIntegersKeepTheirSignAndWrap) {
  EXPECT_EQ(comm.allreduce(static_cast<int8_t>(rank - 1), LC_MIN), -1);
  EXPECT_EQ(comm.allreduce(static_cast<int16_t>(rank - 1), LC_MAX), size - 2);
  EXPECT_EQ(comm.allreduce(uint16_t{UINT16_MAX}), UINT16_MAX + 1 - size);
}

TEST_F(CppApi, MovesNarrowIntegersByTheirTypes) {
  const auto expect_match = [&](auto value, lc_type type) {
    decltype(value) got = rank == 0 ? value : 0;
    if (rank == 0) comm.broadcast(std::span(&got, 1), 0);
    if (rank != 0) {
      EXPECT_EQ(lc_broadcast(comm.get(), &got, 1, type, 0), LC_OK);
    }
    EXPECT_EQ(got, value);
  };
  expect_match(int8_t{-1}, LC_INT8);
  expect_match(int16_t{-2}, LC_INT16);
  expect_match(uint16_t{3}, LC_UINT16);
}

TEST_F(CppApi, ADroppedRestoreTellsOfItsLostCheckpointOnce) {
  comm.save(std::vector{rank});
  latecomer::Communicator alone = *comm.split(rank, 0);
  std::ignore = alone.irestore();
  try {
    alone.agree();
    ADD_FAILURE() << "nothing has told of it";
  } catch (const latecomer::Error& error) {
    EXPECT_EQ(error.status(), LC_ERR_CHECKPOINT_LOST);
  }
  alone.agree();
}

TEST_F(CppApi, MovesElementsAsRanksInCDo) {
  std::vector<float> values(size, rank + 0.5F);
  float last = rank + 0.5F;
  if (rank % 2 == 0) {
    comm.allgather({&values[rank], 1}, values);
    comm.broadcast(std::span(&last, 1), size - 1);
  } else {
    EXPECT_EQ(lc_allgather(comm.get(), &values[rank], values.data(), 1, LC_FLOAT32), LC_OK);
    EXPECT_EQ(lc_broadcast(comm.get(), &last, 1, LC_FLOAT32, size - 1), LC_OK);
  }
  EXPECT_EQ(last, size - 0.5F);
  EXPECT_EQ(values.back(), last);
}

}  // namespace
}  // namespace lc::test
