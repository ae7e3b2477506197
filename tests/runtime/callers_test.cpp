// Calls from unusual places: beside a free, within the idle hook, and on a small stack.

#include <ucontext.h>

#include <latch>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

class Callers : public Job {
 protected:
  // A second world, whose idle hook is `on_idle`.
  lc_comm* join_with_hook() {
    lc_config config = LC_CONFIG_INIT;
    config.idle = [](void* self) { static_cast<Callers*>(self)->on_idle(); };
    config.idle_context = this;
    lc_comm* hooked = nullptr;
    EXPECT_EQ(lc_init(&config, &hooked), LC_OK);
    return hooked;
  }

  std::function<void()> on_idle = [] {};
};

// The hook holds the waiting thread within its call until the free has returned.
TEST_F(Callers, MayFreeACommunicatorWhileAnotherThreadWaits) {
  lc_comm* hooked = join_with_hook();
  lc_request* request = nullptr;
  if (rank != 0) comm.barrier();
  EXPECT_EQ(lc_ibarrier(hooked, &request), LC_OK);
  std::latch waits(rank == 0 ? 1 : 0);
  std::latch freed(1);
  thread_local bool is_held = false;
  on_idle = [&] {
    if (!std::exchange(is_held, false)) return;
    waits.count_down();
    freed.wait();
  };
  const std::jthread waiter([&] {
    is_held = rank == 0;
    EXPECT_EQ(lc_wait(&request), LC_OK);
  });
  waits.wait();
  if (rank == 0) comm.barrier();
  EXPECT_EQ(lc_comm_free(hooked), LC_OK);
  freed.count_down();
}

TEST_F(Callers, MayTestARequestInTheIdleHook) {
  lc_comm* hooked = join_with_hook();
  std::array<lc_request*, 2> requests{};
  if (rank != 0) comm.barrier();
  for (lc_request*& request : requests) EXPECT_EQ(lc_ibarrier(hooked, &request), LC_OK);
  if (rank == 0) {
    int calls = 0;
    int done = 0;
    on_idle = [&] {
      if (++calls < 10) lc_test(&requests[1], &done);
    };
    EXPECT_EQ(lc_test(requests.data(), &done), LC_OK);
    EXPECT_EQ(calls, 1);
    on_idle = [] {};
    comm.barrier();
  }
  EXPECT_EQ(lc_wait_all(requests.size(), requests.data()), LC_OK);
  EXPECT_EQ(lc_comm_free(hooked), LC_OK);
}

using SmallStack = Job;

// The manual asks for twice as much, for the sake of other compilers and transports.
TEST_F(SmallStack, IsEnoughForASum) {
  constexpr size_t kMostBytes = 32 << 10;
  constexpr char kUntouched = 0x5A;
  static std::function<void()> sums;
  sums = [&] {
    for (const size_t count : {1, 30, 1000, 100'000}) {
      std::vector<double> data = input_of(rank, count);
      comm.allreduce(data, data);
      EXPECT_TRUE(data == total_of(size, count));
      comm.iallreduce(data, data, LC_AVG).wait();
    }
  };
  std::vector<char> stack(8 * kMostBytes, kUntouched);
  ucontext_t here{};
  ucontext_t fibre{};
  getcontext(&fibre);
  fibre.uc_stack = {stack.data(), 0, stack.size()};
  fibre.uc_link = &here;
  makecontext(
      &fibre, [] { sums(); }, 0);
  swapcontext(&here, &fibre);
  const auto deepest = std::ranges::find_if(stack, [](char byte) { return byte != kUntouched; });
  EXPECT_LT(stack.end() - deepest, kMostBytes);
}

}  // namespace
}  // namespace lc::test
