#include "runtime/job.hpp"

namespace lc::test {
namespace {

using latecomer::Request;

// Small, of a few pieces, and of several operations.
constexpr std::array<size_t, 4> kCounts{3, 40'001, 600'000, 1'700'001};

class LocalCompletion : public Job {
 protected:
  // Every rank but `absent` makes `call`, and waits for it locally. Only then does `absent` make
  // it, so anything that needs that rank or the commit would never end.
  template <typename Call, typename Check>
  void expect_ready_without(int absent, Call call, Check check) {
    latecomer::Communicator side = comm.dup();
    if (rank == absent) side.barrier();
    Request request = call();
    request.wait_local();
    check();
    if (rank != absent) {
      EXPECT_FALSE(request.test());
      side.barrier();
    }
    request.wait();
  }
};

TEST_F(LocalCompletion, BuffersAreTheCallersAgain) {
  for (const size_t count : kCounts) {
    const std::vector<double> expected = total_of(size, count);
    auto library = comm.allocate<double>(count);
    std::vector<double> own(count);
    std::vector<double> out(count);
    const std::span<double> inputs[] = {own, library};
    for (const std::span<double> in : inputs) {
      for (const std::span<double> result : {in, std::span(out)}) {
        std::ranges::copy(input_of(rank, count), in.begin());
        dawdle();
        Request request = comm.iallreduce(in, result);
        request.wait_local();
        EXPECT_TRUE(std::ranges::equal(result, expected)) << count;
        std::ranges::fill(in, -1);
        std::ranges::fill(result, -1);
        request.wait();
        EXPECT_EQ(std::ranges::count(result, -1), count) << "written to after it was ready";
      }
    }
  }
}

// The next step's result must not land where the node is still sending the last from.
TEST_F(LocalCompletion, ASharedResultMayBeReleasedBeforeItIsConfirmed) {
  for (const size_t count : kCounts) {
    std::vector<latecomer::SharedRequest<double>> unconfirmed;
    for (int step = 0; step < 4; ++step) {
      const std::vector<double> in(count, rank + step);
      dawdle();
      const auto result = unconfirmed.emplace_back(comm.iallreduce_shared(in)).wait_local();
      EXPECT_EQ(std::ranges::count(result, size * (size - 1) / 2 + size * step), count);
    }
    comm.agree();
    for (auto& request : unconfirmed) EXPECT_EQ(request.wait().size(), 0);
  }
}

TEST_F(LocalCompletion, EveryCollectiveIsReadyInOrderWithItsValue) {
  for (const size_t count : {3, 70'001}) {
    const int root = size - 1;
    const std::vector<double> in = input_of(rank, count * size);
    const std::vector<double> total = total_of(size, count * size);
    const std::span first = std::span(in).first(count);
    std::vector<double> reduced(count), scattered(count), gathered(count * size);
    std::vector<double> broadcast = input_of(rank, count);
    dawdle();
    std::array requests{comm.ireduce(first, reduced, LC_SUM, root),
                        comm.ireduce_scatter(in, scattered), comm.iallgather(first, gathered),
                        comm.ibroadcast(broadcast, root)};
    while (!requests.back().test_local()) std::this_thread::yield();
    if (rank == root) {
      EXPECT_TRUE(reduced == total_of(size, count));
    }
    EXPECT_TRUE(std::ranges::equal(scattered, std::span(total).subspan(rank * count, count)));
    EXPECT_TRUE(gathered ==
                tabulate(count * size, [&](size_t i) { return value_of(i / count, i % count); }));
    EXPECT_TRUE(broadcast == input_of(root, count));
    comm.agree();
    for (Request& request : requests) EXPECT_TRUE(request.test());
  }
}

TEST_F(LocalCompletion, ARankWithoutOutputNeedsNobody) {
  if (size < 2) GTEST_SKIP() << "nobody can be absent";
  for (const size_t count : {3, 70'001}) {
    std::vector<double> in = input_of(rank, count);
    std::vector<double> out(count);
    expect_ready_without(
        0, [&] { return comm.ireduce(in, out, LC_SUM, 0); }, [&] { std::ranges::fill(in, -1); });
    EXPECT_TRUE(rank != 0 || out == total_of(size, count));
  }
}

TEST_F(LocalCompletion, AHaloNeedsOnlyTheRanksThatSendToIt) {
  if (size < 2) GTEST_SKIP() << "nobody can be absent";
  std::vector<double> sent = input_of(rank, 3000);
  std::vector<double> received(sent.size());
  std::vector<lc_halo_send> sends;
  std::vector<lc_halo_receive> receives;
  if (rank + 1 < size) sends.push_back(latecomer::send_to(rank + 1, sent));
  if (rank > 0) receives.push_back(latecomer::receive_from(rank - 1, received));
  dawdle();
  expect_ready_without(
      size - 1, [&] { return comm.ihalo(sends, receives); },
      [&] {
        EXPECT_TRUE(rank == 0 || received == input_of(rank - 1, sent.size()));
        std::ranges::fill(sent, -1);
      });
}

TEST_F(LocalCompletion, NothingIsReadyBehindABarrierThatARankHasNotEntered) {
  if (size < 2) GTEST_SKIP() << "nobody can be absent";
  latecomer::Communicator side = comm.dup();
  if (rank == size - 1) side.barrier();
  Request barrier = comm.ibarrier();
  Request empty_halo = comm.ihalo({}, {});
  if (rank != size - 1) {
    std::this_thread::sleep_for(20ms);
    EXPECT_FALSE(empty_halo.test_local());
    EXPECT_FALSE(barrier.test_local());
    side.barrier();
  }
  empty_halo.wait_local();
  EXPECT_TRUE(barrier.test());
}

TEST_F(LocalCompletion, AProgramThatNeverConfirmsStillGoesOn) {
  std::vector<Request> requests;
  std::vector<double> data(1000);
  for (int step = 0; step < 100; ++step) {
    std::ranges::fill(data, rank == 0 ? step : -1);
    requests.emplace_back(comm.ibroadcast(data, 0)).wait_local();
    EXPECT_EQ(std::ranges::count(data, step), data.size());
  }
}

TEST_F(LocalCompletion, AReadyRequestCanStillFail) {
  if (size < 2) GTEST_SKIP() << "nobody can be absent";
  latecomer::Communicator doomed = comm.dup();
  Request request;
  if (rank != 0) (request = doomed.ihalo({}, {})).wait_local();
  comm.barrier();
  if (rank == 0) return doomed.abort();
  EXPECT_EQ(failure_of([&] { doomed.agree(); }).failure().sequence, 1);
  EXPECT_EQ(failure_of([&] { request.wait_local(); }).failure().cause, LC_CAUSE_ABORTED);
  EXPECT_EQ(failure_of([&] { request.wait(); }).failure().cause, LC_CAUSE_ABORTED);
}

TEST_F(LocalCompletion, BlocksOfAnotherCallAreNeverReady) {
  if (size < 2) GTEST_SKIP() << "one rank cannot disagree";
  latecomer::Communicator doomed = comm.dup();
  std::vector<double> data(rank == 0 ? 5000 : 4000);
  Request request = doomed.ibroadcast(data, 0);
  const auto wait = [&] { rank == 0 ? request.wait() : request.wait_local(); };
  EXPECT_EQ(failure_of(wait).failure().cause, LC_CAUSE_MISMATCH);
}

// A broadcast needs nobody's input, so its pieces are sent whatever the others have called.
TEST_F(LocalCompletion, ASumIsNeverReadyWithTheBytesOfABroadcast) {
  if (size < 2) GTEST_SKIP() << "one rank cannot disagree";
  for (const size_t count : {600, 1024}) {
    latecomer::Communicator doomed = comm.dup();
    std::vector<double> data(count, 1);
    doomed.allreduce(data, data);
    const int last_node = lc_comm_node(doomed.get(), size - 1);
    const bool sums = last_node == 0 ? rank > 0 : lc_comm_node(doomed.get(), rank) == last_node;
    if (!sums) std::this_thread::sleep_for(50ms);
    const auto call = [&] {
      sums ? doomed.iallreduce(data, data).wait_local() : doomed.ibroadcast(data, 0).wait();
    };
    EXPECT_EQ(failure_of(call).failure().cause, LC_CAUSE_MISMATCH);
  }
}

}  // namespace
}  // namespace lc::test
