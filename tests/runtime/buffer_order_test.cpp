// The rule for the program's memory: runtime/communicator_buffers.cpp. For three ranks or more.

#include "latecomer/extension.h"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

using latecomer::Request;
using ::testing::HasSubstr;

// One that fits an entry, one in pieces, and one that does not fit the window.
constexpr size_t kLong = 3 << 19;
constexpr size_t kCounts[] = {3, 20'000, kLong};

bool all_are(std::span<const double> values, double expected) {
  return std::ranges::all_of(values, [&](double value) { return value == expected; });
}

class BufferOrder : public Job {
 protected:
  // No request that rank 0 makes in `start` can end before that has returned there.
  template <typename Start>
  void rank_0_first(Start start) {
    if (rank != 0) gate.barrier();
    start();
    if (rank == 0) gate.barrier();
  }

  template <typename Check>
  void with_every_buffer_of_ones(Check check) {
    for (const size_t count : kCounts) {
      std::vector<double> own(count);
      auto library = comm.allocate<double>(count);
      for (const std::span<double> x : {std::span(own), std::span<double>(library)}) {
        SCOPED_TRACE(count);
        std::ranges::fill(x, 1);
        check(x);
      }
    }
  }

  Request pass_right(std::span<const double> out, std::span<double> in) {
    const std::array sends{latecomer::send_to((rank + 1) % size, out)};
    const std::array receives{latecomer::receive_from((rank + size - 1) % size, in)};
    return comm.ihalo(sends, receives);
  }

  // Only a call on the communicator shows ThreadSanitizer that its thread reads this afterwards.
  void overwrite(double& input_of_second) {
    input_of_second = 1000;
    EXPECT_FALSE(second.test());
  }

  latecomer::Communicator gate = comm.dup();
  Request first, second;
};

TEST_F(BufferOrder, ASumReadsAnEarlierOnesOutput) {
  with_every_buffer_of_ones([&](std::span<double> x) {
    rank_0_first([&] {
      first = comm.iallreduce(x, x);
      second = comm.iallreduce(x.last(2), x.last(2));
    });
    comm.allreduce(x, x);
    EXPECT_TRUE(all_are(x.first(x.size() - 2), size * size));
    EXPECT_TRUE(all_are(x.last(2), size * size * size));
  });
}

TEST_F(BufferOrder, SumsOfAnyOverlappingPartsFollowEachOther) {
  std::minstd_rand random(7);
  for (const size_t count : {size_t{40}, size_t{20'000}, kLong / 2}) {
    std::vector<double> x(count, 1);
    std::vector<double> expected = x;
    std::vector<Request> requests(8);
    rank_0_first([&] {
      for (Request& request : requests) {
        const size_t start = random() % (count / 4);
        const size_t length = random() % (count - start);
        request = comm.iallreduce(std::span(&x[start], length), std::span(&x[start], length));
        for (double& value : std::span(&expected[start], length)) value *= size;
      }
    });
    requests.back().wait();
    EXPECT_TRUE(x == expected);
  }
}

TEST_F(BufferOrder, AHaloPassesOnWhatAnEarlierOneReceives) {
  const std::vector<double> own(5, rank);
  std::vector<double> near(5, -1);
  std::vector<double> far(5, -1);
  rank_0_first([&] {
    first = pass_right(own, near);
    second = pass_right(near, far);
  });
  second.wait_local();
  EXPECT_TRUE(all_are(far, (rank + size - 2) % size));
}

// The halo is delivered only at its commit, but the sum's pieces could be copied out before.
TEST_F(BufferOrder, TheLaterOfTwoOutputsStays) {
  const std::vector<double> ones(20'000, 1);
  std::vector<double> out(ones.size());
  int wrong_steps = 0;
  for (int step = 0; step < 100; ++step) {
    first = pass_right(ones, out);
    second = comm.iallreduce(ones, out);
    second.wait();
    wrong_steps += all_are(out, size) ? 0 : 1;
  }
  EXPECT_EQ(wrong_steps, 0);
}

TEST_F(BufferOrder, AResultDoesNotOverwriteAnEarlierInput) {
  auto buffer = comm.allocate<double>(20'000);
  const std::span<double> x = buffer;
  std::vector<double> average(x.size());
  int wrong_steps = 0;
  for (int step = 0; step < 100; ++step) {
    std::ranges::fill(x, 2 * rank);
    first = comm.iallreduce(x, average, LC_AVG);  // Its folds are by far the slower.
    second = comm.iallreduce(x, x, LC_MAX);
    second.wait();
    wrong_steps += all_are(average, size - 1) ? 0 : 1;
  }
  EXPECT_EQ(wrong_steps, 0);
}

TEST_F(BufferOrder, AnotherCommunicatorMayShareOnlyAnInput) {
  latecomer::Communicator alone = *comm.split(rank, 0);
  auto buffer = comm.allocate<double>(20'000);
  const std::span<double> x = buffer;
  std::ranges::fill(x, 1);
  std::vector<double> y(x.size());
  rank_0_first([&] {
    first = comm.iallreduce(x, y);
    if (rank != 0) return;
    const auto copy = [&](const double& from, double& to) {
      return lc_allreduce(alone.get(), &from, &to, 1, LC_FLOAT64, LC_SUM);
    };
    double other = 5;
    EXPECT_EQ(copy(other, x.back()), LC_ERR_ARGUMENT);
    EXPECT_EQ(copy(other, y.front()), LC_ERR_ARGUMENT);
    EXPECT_EQ(copy(y.back(), other), LC_ERR_ARGUMENT);
    EXPECT_THAT(lc_last_error(), HasSubstr("another communicator writes the input"));
    EXPECT_EQ(copy(x.back(), other), LC_OK);
  });
  first.wait_local();
  EXPECT_TRUE(all_are(y, size));
  alone.allreduce(y, x);
}

TEST_F(BufferOrder, AFreedBufferIsReusedOnlyOnceItsRequestHasEnded) {
  const auto allocate = [&](size_t count, double value) {
    void* buffer = nullptr;
    EXPECT_EQ(lc_alloc(comm.get(), count * sizeof(double), &buffer), LC_OK);
    std::fill_n(static_cast<double*>(buffer), count, value);
    return std::span(static_cast<double*>(buffer), count);
  };
  const auto free = [&](std::span<double> buffer) { return lc_free(gate.get(), buffer.data()); };
  for (const size_t count : {size_t{20'000}, kLong}) {
    const std::span in = allocate(count, 1);
    const std::span out = allocate(count, 0);
    std::span<double> next;
    rank_0_first([&] {
      first = comm.iallreduce(in, out);
      if (rank != 0) return;
      EXPECT_EQ(free(in), LC_OK);
      EXPECT_EQ(free(out), LC_OK);
      EXPECT_EQ(free(in), LC_ERR_ARGUMENT);
      next = allocate(2 * count, 1000);
    });
    first.wait();
    EXPECT_TRUE(rank == 0 ? all_are(next, 1000) : all_are(out, size));
    EXPECT_EQ(allocate(2 * count, 0).data() == in.data(), rank == 0);
  }
}

TEST_F(BufferOrder, RowsMayBeReducedIntoAnyOfThem) {
  constexpr size_t kCount = 256;
  for (const size_t offset : {size_t{0}, size_t{100}, kCount}) {
    std::vector<double> rows(2 * kCount, 1000000.1);
    EXPECT_EQ(lc_reduce_rows(rows.data(), 2, &rows[offset], kCount, LC_FLOAT64, LC_SUM), LC_OK);
    EXPECT_TRUE(all_are(std::span(rows).subspan(offset, kCount), 2000000.2));
  }
  double x = 0;
  EXPECT_EQ(lc_reduce_rows(nullptr, 1, &x, 1, LC_FLOAT64, LC_SUM), LC_ERR_ARGUMENT);
  EXPECT_EQ(lc_reduce_rows(&x, 1, nullptr, 1, LC_FLOAT64, LC_SUM), LC_ERR_ARGUMENT);
  EXPECT_EQ(lc_reduce_rows(&x, 2, &x, UINT64_MAX / 8, LC_FLOAT64, LC_SUM), LC_ERR_ARGUMENT);
}

// Rank 0 overwrites a private input, as malloc does once a destructor has freed it.
using VanishingInputs = BufferOrder;

TEST_F(VanishingInputs, ThatFitTheWindowHaveBeenRead) {
  for (int step = 0; step < 8; ++step) {
    std::vector<double> in(1 << 18, 1);
    std::vector<double> out(in.size());
    rank_0_first([&] {
      first = comm.iallreduce(in, out);
      in.back() = 1000;
    });
    first.wait();
    EXPECT_TRUE(all_are(out, size));
  }
}

TEST_F(VanishingInputs, ThatAreLongFailTheCommunicator) {
  std::vector<double> in(kLong, 1);
  std::vector<double> out(kLong);
  rank_0_first([&] {
    first = comm.iallreduce(in, out);
    if (rank == 0) in.back() = 1000;
  });
  const latecomer::Failed failed = failure_of([&] { first.wait(); });
  EXPECT_THAT(failed.what(), HasSubstr("was changed or freed"));
  EXPECT_THAT(failed.failure().ranks, ::testing::ElementsAre(0));
}

TEST_F(VanishingInputs, BesideAnEarlierOutputFailTheCommunicator) {
  for (const bool halo : {false, true}) {
    std::vector<double> x(6, 1);
    std::vector<double> out(x.size());
    rank_0_first([&] {
      first = comm.iallreduce(std::span(x).subspan(2, 2), std::span(x).subspan(2, 2));
      second = halo ? pass_right(x, out) : comm.iallreduce(x, out);
      if (rank == 0) overwrite(x.back());
    });
    EXPECT_THAT(failure_of([&] { second.wait(); }).what(), HasSubstr("was changed or freed"));
    first = {};
    second = {};
    comm = gate.dup();
  }
}

TEST_F(VanishingInputs, ThatAnEarlierRequestHasWrittenFailTheCommunicator) {
  std::vector<double> x(6, 1);
  std::vector<double> out(x.size());
  Request between;
  const auto start_the_rest = [&] {
    between = comm.ibarrier();
    second = comm.iallreduce(x, out);
  };
  rank_0_first([&] {
    first = comm.iallreduce(x, x);
    if (rank == 0) start_the_rest();
  });
  first.wait();
  rank_0_first([&] { rank == 0 ? overwrite(x.back()) : start_the_rest(); });
  EXPECT_THAT(failure_of([&] { second.wait(); }).what(), HasSubstr("was changed or freed"));
}

TEST_F(VanishingInputs, OfAQueuedHaloHaveBeenCopied) {
  std::vector<double> in(5, 1);
  std::vector<double> out(5);
  std::vector<Request> barriers(20);
  rank_0_first([&] {
    std::ranges::generate(barriers, [&] { return comm.ibarrier(); });
    first = pass_right(in, out);
    in.back() = 1000;
  });
  first.wait();
  EXPECT_TRUE(all_are(out, 1));
}

}  // namespace
}  // namespace lc::test
