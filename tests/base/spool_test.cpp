#include "base/spool.hpp"

#include <gtest/gtest.h>
#include <sys/time.h>

#include <cstdlib>
#include <future>

namespace lc {
namespace {

TEST(Spool, KeepsWhatItHasTakenAndRefusesTheRestWhileTheSinkStalls) {
  std::promise<void> thaw;
  std::string written;
  Spool& spool = Spool::open([&, thawed = thaw.get_future().share()](std::string_view text) {
    thawed.wait();
    written += text;
  });
  std::string taken;
  for (std::string text(1 << 20, 'a'); spool.write(text); ++text.front()) taken += text;
  EXPECT_FALSE(spool.flush());
  thaw.set_value();
  EXPECT_TRUE(spool.close(Spool::Wait::kToTheEnd));
  EXPECT_FALSE(taken.empty());
  EXPECT_TRUE(written == taken);
}

TEST(Spool, EndsWithItsMarkUnlessItHasRefusedAText) {
  std::string written;
  Spool& whole = Spool::open([&](std::string_view text) { written += text; }, ".");
  whole.write("a");
  whole.flush(Spool::Wait::kToTheEnd);
  whole.write("b");
  whole.close(Spool::Wait::kToTheEnd);
  EXPECT_EQ(written, "ab.");

  std::promise<void> thaw;
  const auto stall = [&, thawed = thaw.get_future().share()](std::string_view text) {
    thawed.wait();
    written = text.back();
  };
  Spool& cut = Spool::open(stall, ".");
  while (cut.write(std::string(1 << 20, 'c'))) {
  }
  thaw.set_value();
  cut.close(Spool::Wait::kToTheEnd);
  EXPECT_EQ(written, "c");
}

TEST(Spool, LosesNothingOfManyThreads) {
  size_t bytes = 0;
  Spool& spool = Spool::open([&](std::string_view text) { bytes += text.size(); });
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (int i = 0; i < 2000; ++i) {
          spool.write(std::string(50, 'a'));
          if (i % 500 == 0) spool.flush();
        }
      });
    }
  }
  spool.close(Spool::Wait::kToTheEnd);
  EXPECT_EQ(bytes, 4 * 2000 * 50);
}

// Sanitizers object to `exit` in a handler.
#if !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
void write_until_a_handler_exits() {
  ::alarm(10);
  std::signal(SIGPROF, [](int) { std::exit(0); });  // NOLINT: what programs do.
  Spool& spool = Spool::open([](std::string_view) {});
  const itimerval soon{.it_value = {.tv_usec = 1000}};
  ::setitimer(ITIMER_PROF, &soon, nullptr);
  for (;;) {
    spool.write("a");
    spool.flush(Spool::Wait::kToTheEnd);
  }
}

TEST(Spool, LetsASignalHandlerExit) {
  for (int i = 0; i < 30; ++i)
    ASSERT_EXIT(write_until_a_handler_exits(), testing::ExitedWithCode(0), "");
}
#endif

std::atomic<bool> destructors_have_run = false;
__attribute__((destructor(101))) void run_last_destructor() { destructors_have_run = true; }

TEST(Spool, WaitsAtExitOnlyAfterAllDestructors) {
  const auto run = [] {
    ::alarm(10);
    Spool::open([](std::string_view text) {
      while (!destructors_have_run) ::usleep(1000);
      std::ignore = ::write(STDERR_FILENO, text.data(), text.size());
    }).write("written");
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "written");
}

TEST(Spool, LetsAThreadExitThatHoldsStandardError) {
  const auto run = [] {
    ::alarm(10);
    ::flockfile(stderr);
    print_to_stderr("warning");
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "warning");
}

}  // namespace
}  // namespace lc
