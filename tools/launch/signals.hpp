#pragma once

#include <csignal>
#include <optional>

#include "base/fd.hpp"

namespace lc::launch {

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
  };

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
