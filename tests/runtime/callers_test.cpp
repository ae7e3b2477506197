// Calls from unusual places: beside a free, within the idle hook, and on a small stack.

#include <ucontext.h>

#include <latch>
#include <memory_resource>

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

TEST_F(Callers, MayEndTheAwaitedRequestInTheIdleHook) {
  lc_comm* hooked = join_with_hook();
  lc_request* request = nullptr;
  if (rank != 0) comm.barrier();
  EXPECT_EQ(lc_ibarrier(hooked, &request), LC_OK);
  on_idle = [&] {
    if (rank != 0 || request == nullptr) return;
    comm.barrier();
    for (int done = 0; done == 0;) EXPECT_EQ(lc_test(&request, &done), LC_OK);
  };
  int done = 0;
  EXPECT_EQ(lc_wait_for(&request, 60, &done), LC_OK);
  EXPECT_EQ(done, 1);
  EXPECT_EQ(lc_comm_free(hooked), LC_OK);
}

TEST_F(Callers, FailTheCommunicatorByAnyExceptionFromTheIdleHook) {
  lc_comm* hooked = join_with_hook();
  if (rank == 0) on_idle = [] { throw 1; };
  comm.barrier();
  if (rank != 0) comm.barrier();
  EXPECT_EQ(lc_barrier(hooked), LC_ERR_FAILED);
  if (rank == 0) comm.barrier();
  lc_comm_free(hooked);
}

TEST_F(Callers, KeepTheirDefaultMemoryResourceToThemselves) {
  std::pmr::set_default_resource(std::pmr::null_memory_resource());
  std::vector<double> values(5000, rank);
  std::vector<lc_halo_send> sends;
  std::vector<lc_halo_receive> receives;
  for (double& value : values) {
    sends.push_back({(rank + 1) % size, &value, sizeof value});
    receives.push_back({(rank + size - 1) % size, &value, sizeof value});
  }
  EXPECT_EQ(lc_halo(comm.get(), sends.data(), sends.size(), receives.data(), receives.size()),
            LC_OK);
  EXPECT_EQ(values.back(), (rank + size - 1) % size);
  std::pmr::set_default_resource(nullptr);
}

TEST_F(Callers, AreCancelledOnlyOnceTheirCallHasReturned) {
  static lc_comm* hooked = join_with_hook();
  static lc_status status = LC_PENDING;
  if (rank == 0) {
    std::once_flag once;
    on_idle = [&] {
      std::call_once(once, [&] {
        ::pthread_cancel(::pthread_self());
        ::pthread_testcancel();
        comm.barrier();
      });
    };
    std::thread([] {
      status = lc_barrier(hooked);
      ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    }).join();
    on_idle = [] {};
  } else {
    comm.barrier();
    status = lc_barrier(hooked);
  }
  EXPECT_EQ(status, LC_OK);
  EXPECT_EQ(lc_comm_free(hooked), LC_OK);
}

using Fibres = Callers;

// The ranks start their two fibres in opposite orders, and switch between them only in the hook.
TEST_F(Fibres, MayYieldInTheIdleHook) {
  std::array<lc_comm*, 2> comms{join_with_hook()};
  EXPECT_EQ(lc_comm_dup(comms[0], &comms[1]), LC_OK);
  int current = rank % 2;
  std::array<bool, 2> ended{};
  static std::function<void()> work = [&] {
    const int own = current;
    for (int step = 0; step < 20; ++step) {
      lc_request* request = nullptr;
      EXPECT_EQ(lc_barrier(comms[own]), LC_OK);
      EXPECT_EQ(lc_ibarrier(comms[own], &request), LC_OK);
      for (int done = 0; done == 0;) EXPECT_EQ(lc_test(&request, &done), LC_OK);
    }
    ended[own] = true;
  };
  ucontext_t home{};
  std::array<ucontext_t, 2> fibres{};
  std::vector stacks(2, std::vector<char>(1 << 20));
  for (int own = 0; own < 2; ++own) {
    getcontext(&fibres[own]);
    fibres[own].uc_stack = {stacks[own].data(), 0, stacks[own].size()};
    fibres[own].uc_link = &home;
    makecontext(
        &fibres[own], [] { work(); }, 0);
  }
  on_idle = [&] { swapcontext(&fibres[current], &home); };
  for (; !ended[0] || !ended[1]; current = 1 - current) {
    if (!ended[current]) swapcontext(&home, &fibres[current]);
  }
  on_idle = [] {};
  for (lc_comm* each : comms) EXPECT_EQ(lc_comm_free(each), LC_OK);
}

TEST_F(Fibres, MayWaitWithALimitInTheIdleHook) {
  lc_comm* hooked = join_with_hook();
  static lc_request* request = nullptr;
  if (rank != 0) comm.barrier();
  EXPECT_EQ(lc_ibarrier(hooked, &request), LC_OK);
  if (rank == 0) {
    const auto wait = [] {
      int done = 0;
      lc_wait_for(&request, 0.05, &done);
    };
    int depth = 0;
    on_idle = [&] {
      EXPECT_EQ(depth, 0);
      if (++depth == 1) wait();
      --depth;
    };
    std::vector<char> stack(1 << 20);
    ucontext_t home{};
    ucontext_t fibre{};
    getcontext(&fibre);
    fibre.uc_stack = {stack.data(), 0, stack.size()};
    fibre.uc_link = &home;
    makecontext(&fibre, wait, 0);
    swapcontext(&home, &fibre);
    on_idle = [] {};
    comm.barrier();
  }
  EXPECT_EQ(lc_wait(&request), LC_OK);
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
