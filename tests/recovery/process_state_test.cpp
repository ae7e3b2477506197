#include "runtime/process_state.hpp"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace lc::runtime {
namespace {

using namespace std::chrono_literals;

constexpr const char* kName = "State: odd";

class Child {
 public:
  // Not by fork(), after which ThreadSanitizer adds a thread that can take a stop.
  explicit Child(bool spins) : pid_(::syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)) {
    if (pid_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::prctl(PR_SET_NAME, kName);
    for (;;) spins ? ::getpid() : ::pause();
  }
  ~Child() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  pid_t pid() const { return pid_; }
  bool is_running() const { return ProcessState(pid_, kName).is_running(); }
  void await(bool running) const {
    while (is_running() != running) std::this_thread::sleep_for(1ms);
  }

 private:
  pid_t pid_;
};

TEST(ProcessState, AStopOrAKillCountsFromTheInstantThatItIsSent) {
  const Child child(/*spins=*/true);
  child.await(true);
  const ProcessState state(child.pid(), kName);
  for (int i = 0; i < 100; ++i) {
    child.await(true);
    ::kill(child.pid(), SIGSTOP);
    ASSERT_FALSE(state.is_running());
    ::kill(child.pid(), SIGCONT);
  }
  child.await(true);
  ::kill(child.pid(), SIGKILL);
  EXPECT_FALSE(state.is_running());
}

TEST(ProcessState, IsStoppedOnlyUntilItIsResumedOrKilled) {
  const Child child(/*spins=*/true);
  child.await(true);
  const ProcessState state(child.pid(), kName);
  for (const int ending : {SIGCONT, SIGKILL}) {
    EXPECT_FALSE(state.is_stopped());
    ::kill(child.pid(), SIGSTOP);
    std::this_thread::sleep_for(20ms);
    while (!state.is_stopped()) std::this_thread::sleep_for(1ms);
    ::kill(child.pid(), ending);
    EXPECT_FALSE(state.is_stopped());
  }
}

TEST(ProcessState, AnotherProgramDoesNotCount) {
  const Child child(/*spins=*/true);
  child.await(true);
  EXPECT_FALSE(ProcessState(child.pid(), "another").is_running());
}

// Which is also how a process in a frozen control group looks.
TEST(ProcessState, OneThatSleepsDoesNotCount) {
  const Child child(/*spins=*/false);
  std::this_thread::sleep_for(50ms);
  child.await(false);
}

}  // namespace
}  // namespace lc::runtime
