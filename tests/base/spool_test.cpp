#include "base/spool.hpp"

#include <gtest/gtest.h>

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

// The sink sends the signal, while its caller is still starting the thread or is waiting for it.
void exit_from_a_handler() {
  ::alarm(10);
  std::signal(SIGTERM, [](int) { std::exit(0); });  // NOLINT: what programs do.
  Spool& spool = Spool::open([](std::string_view) { ::kill(::getpid(), SIGTERM); });
  spool.write("a");
  spool.flush(Spool::Wait::kToTheEnd);
  for (;;) ::pause();
}

TEST(Spool, LetsASignalHandlerExit) {
  for (int i = 0; i < 20; ++i) ASSERT_EXIT(exit_from_a_handler(), testing::ExitedWithCode(0), "");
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
