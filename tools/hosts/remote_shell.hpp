#pragma once

// How the head starts a daemon.
//
// Some remote shells hand their words to a login shell, as ssh does, and others run them as they
// are, as srun does. No quoting suits both, so the remote command is always the one word `sh`. It
// reads from its input a line that makes it the daemon. All else follows in messages, and so shows
// in no command line.

#include <string>
#include <vector>

namespace lc::hosts {

class RemoteShell {
 public:
  // ssh, but nothing for a host that is this machine by name.
  static RemoteShell usual();
  // A step of the allocation for each host, so that the loss of one ends no other.
  static RemoteShell slurm();
  // A shell's command, with {} for the host. Without that, the host is appended.
  static RemoteShell named(std::string command);

  std::vector<std::string> command_for(const std::string& host) const;
  bool passes_variables() const { return kind_ == Kind::kSlurm; }

 private:
  enum class Kind { kUsual, kSlurm, kNamed };

  RemoteShell(Kind kind, std::string command) : kind_(kind), command_(std::move(command)) {}

  Kind kind_;
  std::string command_;
};

// That line. It runs this program by the path that it has here.
std::string daemon_script();

}  // namespace lc::hosts
