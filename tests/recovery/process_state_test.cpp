#include "runtime/process_state.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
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
  bool is_running() const { return ProcessState({pid_}, kName).is_running(); }
  void await(bool running) const {
    while (is_running() != running) std::this_thread::sleep_for(1ms);
  }

 private:
  pid_t pid_;
};

TEST(ProcessState, AStopOrAKillCountsFromTheInstantThatItIsSent) {
  const Child child(/*spins=*/true);
  child.await(true);
  const ProcessState state({child.pid()}, kName);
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
  const ProcessState state({child.pid()}, kName);
  for (const int ending : {SIGCONT, SIGKILL}) {
    EXPECT_FALSE(state.is_stopped());
    ::kill(child.pid(), SIGSTOP);
    std::this_thread::sleep_for(20ms);
    while (!state.is_stopped()) std::this_thread::sleep_for(1ms);
    ::kill(child.pid(), ending);
    EXPECT_FALSE(state.is_stopped());
  }
}

TEST(ProcessState, AnOpenFolderStandsInForTheProcessId) {
  std::optional<Child> child(std::in_place, /*spins=*/true);
  child->await(true);
  const Fd folder(::open(ProcessName{child->pid()}.path().c_str(), O_PATH | O_DIRECTORY));
  const ProcessName name{::getpid(), folder.get()};
  const ProcessState state(name, kName);
  EXPECT_TRUE(state.is_running());
  ::kill(child->pid(), SIGSTOP);
  EXPECT_FALSE(state.is_running());
  while (!state.is_stopped()) std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(name.has_ended());
  child.reset();
  EXPECT_TRUE(name.has_ended());
}

TEST(ProcessState, AnotherProgramDoesNotCount) {
  const Child child(/*spins=*/true);
  child.await(true);
  EXPECT_FALSE(ProcessState({child.pid()}, "another").is_running());
}

std::jthread named_thread() {
  std::jthread thread([](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::this_thread::sleep_for(1ms);
  });
  ::pthread_setname_np(thread.native_handle(), kName);
  return thread;
}

// As when a rank frees its old communicator after a rejoin.
TEST(ProcessState, AnotherThreadOfTheNameTakesThePlaceOfOneThatEnds) {
  std::jthread first = named_thread();
  std::jthread second = named_thread();
  const ProcessState state({::getpid()}, kName);
  EXPECT_TRUE(state.is_running());
  first = {};
  for (int i = 0; i < 50; ++i) {
    ASSERT_TRUE(state.is_running());
    std::this_thread::sleep_for(1ms);
  }
  second = {};
  for (int i = 0; i < 10'000 && state.is_running(); ++i) std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(state.is_running());
}

// Which is also how a process in a frozen control group looks.
TEST(ProcessState, OneThatSleepsDoesNotCount) {
  const Child child(/*spins=*/false);
  std::this_thread::sleep_for(50ms);
  child.await(false);
}

// Sanitizers bear neither threads after a fork nor a bare clone.
#if !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)

// Its main thread and the named one do `first`, and a third does `third`.
class ThreeThreads {
 public:
  ThreeThreads(void (*first)(), void (*third)()) : pid_(::fork()) {
    if (pid_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::thread(third).detach();
    std::thread([first] {
      ::prctl(PR_SET_NAME, kName);
      first();
    }).detach();
    first();
  }
  ~ThreeThreads() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  // Whether the answer comes to be yes, and is so ten times in a row.
  bool comes_to(bool (ProcessState::*question)() const) const {
    int in_a_row = 0;
    for (int i = 0; i < 2000 && in_a_row < 10; ++i) {
      std::this_thread::sleep_for(5ms);
      in_a_row = (ProcessState({pid_}, kName).*question)() ? in_a_row + 1 : 0;
    }
    return in_a_row == 10;
  }

 private:
  pid_t pid_;
};

void sleep_for_good() {
  for (;;) ::pause();
}

TEST(ProcessState, AThirdThreadCountsSinceItMayHoldALockThatTheOthersWaitFor) {
  const ThreeThreads child(sleep_for_good, [] {
    for (;;) ::getpid();
  });
  EXPECT_TRUE(child.comes_to(&ProcessState::is_running));
}

std::atomic<int> threads_held = 0;

// A thread that waits for a vfork takes no stop, just like one that waits for a core.
void wait_without_taking_a_stop() {
  const auto child = [](void*) {
    ::syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    ++threads_held;
    for (;;) ::syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0);
    return 0;
  };
  std::vector<char> stack(1 << 20);
  ::clone(child, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK, nullptr);
}

TEST(ProcessState, AStopCountsWhileOnlyAThirdThreadHasTakenIt) {
  const ThreeThreads child(wait_without_taking_a_stop, [] {
    while (threads_held < 2) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(20ms);
    ::raise(SIGSTOP);
  });
  EXPECT_TRUE(child.comes_to(&ProcessState::is_stopped));
}

#endif

}  // namespace
}  // namespace lc::runtime
