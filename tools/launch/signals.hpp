#pragma once

#include <array>
#include <csignal>
#include <optional>

#include "base/fd.hpp"
#include "launch/signal_merger.hpp"

namespace lc::launch {

// Those that a launcher passes on.
inline constexpr std::array kRanksSignals = {SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGUSR1, SIGUSR2};
inline constexpr std::array kWarningSignals = {SIGUSR1, SIGUSR2};

sigset_t signal_set(std::span<const int> numbers);

inline bool ends_the_job(int signal) {
  return signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT;
}

// Turns SIGCHLD, and the signals that are meant for the ranks, into something to poll. Threads that
// start while it exists leave those signals to it.
class Signals {
 public:
  struct Signal {
    int number;
    bool from_terminal;  // Then the ranks, which are in our process group, have had it too.
    Route route = Route::kLauncher;
  };

  static uint32_t encode(int number, Route route) {
    return NSIG * static_cast<int>(route) + number;
  }
  static Signal decode(uint32_t code) {
    return {static_cast<int>(code % NSIG), false, static_cast<Route>(code / NSIG)};
  }
  // To a process that has Signals. Unlike with kill(2), two are never merged.
  static void send(pid_t pid, int number, Route route);
  // Whether one of those has yet to be taken.
  static bool is_one_on_its_way();

  Signals();
  ~Signals() { release(); }

  int fd() const { return fd_.get(); }
  std::optional<Signal> take();
  // The first to have come of those that end the job. Takes all that are waiting.
  std::optional<int> take_ending();
  // From now on they act on this process again.
  void release();

 private:
  sigset_t caught_;
  Fd fd_;
  std::optional<int> ending_;
};

}  // namespace lc::launch
