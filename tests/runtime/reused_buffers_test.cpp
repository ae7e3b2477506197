// A call that has failed has let go of its buffers. Its frames may still wait for links that other
// communicators share, and a frame whose bytes change on the way looks like a broken link.

#include "baselines/communicator.hpp"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

constexpr size_t kCount = 1 << 20;
constexpr int kRounds = 32;

class ReusedBuffers : public Job {
 protected:
  // Aborts copies of `comm`, each at another moment of a call that `start` makes on a library
  // buffer. A call that succeeds none the less must have left `expected` at the buffer's end.
  template <typename Start>
  void abort_and_overwrite(const char* algorithm, double expected, Start start) {
    const std::vector<double> input = input_of(rank, kCount);
    for (int round = 0; round < kRounds; ++round) {
      lc_comm* copy = nullptr;
      ASSERT_EQ(baselines::dup(comm.get(), algorithm, &copy), LC_OK) << lc_last_error();
      auto buffer = comm.allocate<double>(kCount);
      const std::span<double> data = buffer;
      std::ranges::copy(input, data.begin());
      lc_request* request = nullptr;
      start(copy, data.data(), &request);
      if (rank == round % size) {
        std::this_thread::sleep_for(round % 8 * 300us);
        lc_comm_abort(copy);
      }
      if (lc_wait(&request) == LC_OK) {
        EXPECT_EQ(data.back(), expected);
      }
      std::ranges::fill(data, round + 0.5);
      lc_comm_free(copy);
    }
    EXPECT_EQ(lc_barrier(comm.get()), LC_OK) << lc_last_error();
  }

  void abort_sums(const char* algorithm) {
    abort_and_overwrite(algorithm, sum_of(size, kCount - 1),
                        [](lc_comm* copy, double* data, lc_request** request) {
                          lc_iallreduce(copy, data, data, kCount, LC_FLOAT64, LC_SUM, request);
                        });
  }
};

TEST_F(ReusedBuffers, OfASumHarmNoOtherCommunicator) { abort_sums("latecomer"); }

TEST_F(ReusedBuffers, OfABaselineAreNeverSummed) { abort_sums("doubling"); }

TEST_F(ReusedBuffers, OfABroadcastHarmNoOtherCommunicator) {
  abort_and_overwrite("latecomer", value_of(0, kCount - 1),
                      [](lc_comm* copy, double* data, lc_request** request) {
                        lc_ibroadcast(copy, data, kCount, LC_FLOAT64, 0, request);
                      });
}

}  // namespace
}  // namespace lc::test
