#include <dlfcn.h>
#include <gtest/gtest.h>
#include <link.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <latch>
#include <thread>

#include "base/loaded_object.hpp"
#include "base/out_of_memory.hpp"

namespace lc {
namespace {

void fork_and_leave() {
  if (fork() == 0) _exit(0);
  _exit(0);
}

void walk() { LoadedObject::holding(nullptr); }

void allocate_on_a_fresh_thread_at_the_limit() {
  alarm(20);
  keep_memory_reserve();
  std::latch is_limited(1);
  std::thread fresh([&] {
    is_limited.wait();
    retry_on_bad_alloc([] { [[maybe_unused]] void* volatile memory = ::operator new(100); });
    _exit(0);
  });
  rlimit limit{};
  std::ifstream("/proc/self/statm") >> limit.rlim_cur;
  limit.rlim_max = limit.rlim_cur *= getpagesize();
  setrlimit(RLIMIT_AS, &limit);
  is_limited.count_down();
  fresh.join();
}

TEST(MemoryReserve, ReachesAThreadWithoutAnArena) {
  EXPECT_EXIT(allocate_on_a_fresh_thread_at_the_limit(), testing::ExitedWithCode(0), "");
}

TEST(LoaderWalks, LeaveAChildNoLock) {
  walk();
  const std::jthread walker([](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) walk();
  });
  for (int i = 0, status = 0; i < 200; ++i) {
    const pid_t child = fork();
    if (child == 0) alarm(20), _exit(dlopen("libanl.so.1", RTLD_NOW) == nullptr ? 1 : 0);
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
  }
}

void fork_within_a_walk_that_ours_awaits() {
  alarm(20);
  walk();
  const auto visit = [](dl_phdr_info*, size_t, void*) {
    std::thread(walk).detach();
    usleep(100'000);
    return fork_and_leave(), 1;
  };
  dl_iterate_phdr(visit, nullptr);
}

TEST(LoaderWalks, DoNotDeadlockWithAProgramsOwnThatForks) {
  EXPECT_EXIT(fork_within_a_walk_that_ours_awaits(), testing::ExitedWithCode(0), "");
}

void fork_with_a_handler_that_awaits_a_walk() {
  alarm(20);
  pthread_atfork([] { std::thread(walk).join(); }, nullptr, nullptr);
  walk();
  fork_and_leave();
}

TEST(LoaderWalks, DoNotDeadlockWithALaterHandler) {
  EXPECT_EXIT(fork_with_a_handler_that_awaits_a_walk(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace lc
