#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/fd.hpp"

namespace lc::runtime {

// Between containers, a process is known by the /proc/PID that it has opened and handed over.
struct ProcessName {
  pid_t pid = 0;
  int folder = -1;

  bool has_ended() const;
  std::string path() const;
};

// What the kernel says of another process of this machine. It is asked when cores are scarce, so it
// keeps two files open, and a question takes one read of each unless there are further threads.
class ProcessState {
 public:
  enum class Activity { kDead, kStopped, kAsleep, kRunnable };

  ProcessState(ProcessName name, std::string_view thread_name);

  // Whether the named thread was found. Without it, the process may have become another program.
  bool is_open() const { return process_ && thread_; }
  // Whether any of its threads is on a core or waits for one, and the process is not
  // stopped, traced or dying, nor about to be. In any doubt, it is not.
  bool is_running() const { return activity() == Activity::kRunnable; }
  // Whether a signal or a debugger has stopped it, or is about to, and it is not dying.
  bool is_stopped() const { return activity() == Activity::kStopped; }

 private:
  Activity activity() const;
  Activity find_thread() const;

  std::string folder_;
  std::string thread_name_;
  Fd process_;
  mutable Fd thread_;
};

}  // namespace lc::runtime
