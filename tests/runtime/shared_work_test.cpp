// A rank that waits works for its whole node, and may leave at any time. Needs two ranks on one
// node, which take turns by the barriers of another communicator.

#include "runtime/job.hpp"

namespace lc::test {
namespace {

class SharedWork : public Job {
 protected:
  template <typename Step>
  void only_on(int who, Step step) {
    comm.barrier();
    if (rank == who) step();
    comm.barrier();
  }

  latecomer::Communicator other = comm.dup();
};

TEST_F(SharedWork, AWaitEndsAtItsLimitThoughThereIsWork) {
  constexpr size_t kCount = 500'000;
  auto in = other.allocate<double>(kCount);  // So that starting the call sums nothing.
  std::ranges::copy(input_of(rank, kCount), std::span(in).begin());
  std::vector<double> out(kCount);
  lc_request* request = nullptr;
  EXPECT_EQ(lc_iallreduce(other.get(), in.data(), out.data(), kCount, LC_FLOAT64, LC_SUM, &request),
            LC_OK);
  only_on(0, [&] {
    int done = 0;
    EXPECT_EQ(lc_wait_for(&request, 0, &done), LC_OK);
    EXPECT_FALSE(done);
    while (done == 0) EXPECT_EQ(lc_wait_for(&request, 0, &done), LC_OK);
  });
  EXPECT_EQ(lc_wait(&request), LC_OK);
  EXPECT_TRUE(out == total_of(size, kCount));
}

// After the right number of other calls, rank 0's one short turn ends just as it has compared the
// lists.
TEST_F(SharedWork, AHaloMismatchIsReportedThoughItsFinderHasLeft) {
  const std::array<int, 2> own{};
  int ghost = 0;
  const lc_halo_send send{1 - rank, own.data(), rank == 0 ? sizeof own : sizeof ghost};
  const lc_halo_receive receive{1 - rank, &ghost, sizeof ghost};
  for (size_t earlier_calls = 0; earlier_calls < 4; ++earlier_calls) {
    other = comm.dup();
    std::vector<lc_request*> requests(earlier_calls + 1);
    const auto start_all = [&] {
      for (size_t i = 0; i < earlier_calls; ++i) lc_ibarrier(other.get(), &requests[i]);
      lc_ihalo(other.get(), &send, 1, &receive, 1, &requests.back());
    };
    only_on(0, start_all);
    only_on(1, start_all);
    int done = 0;
    only_on(0, [&] { lc_wait_for(&requests.back(), 0, &done); });
    only_on(1, [&] { EXPECT_EQ(lc_wait_for(&requests.back(), 10, &done), LC_ERR_FAILED); });
    lc_wait_all(requests.size(), requests.data());
  }
}

}  // namespace
}  // namespace lc::test
