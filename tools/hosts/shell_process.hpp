#pragma once

// One run of a remote shell.
//
// A daemon cannot tell a killed head from a broken connection, and waits to be called again. So the
// shell outlives the head, and a *sentinel* process beside it then says Goodbye in the head's
// place.

#include "launch/child_process.hpp"

namespace lc::hosts {

// For a daemon to tidy up, and its remote shell to end.
inline constexpr Duration kTimeToHangUp = std::chrono::seconds(3);

class ShellProcess {
 public:
  // `input` is our end of the pipe that is its standard input.
  ShellProcess(launch::ProcessSpec spec, int input);
  ShellProcess(const ShellProcess&) = delete;
  // Kills it, unless it was let go.
  ~ShellProcess();

  // The sentinel would keep its input open.
  void end_sentinel();
  // It, or a child of its, may be carrying other connections than ours.
  void let_go();
  // Only srun heeds it.
  void terminate() const;
  bool has_ended() const;

 private:
  pid_t pid_ = 0;
  pid_t sentinel_ = 0;
};

}  // namespace lc::hosts
