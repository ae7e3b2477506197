#pragma once

#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/types.h>

#include <map>
#include <optional>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "launch/binding.hpp"

namespace lc::launch {

// Both ends are closed on exec.
struct Ends {
  Fd ours;
  Fd theirs;
};
// We read, they write.
Ends open_pipe();
Ends open_socket_pair(int type = SOCK_STREAM);
// Whether it is `theirs` of such a pair, or a fuse. Those are no input for a launcher below us.
bool is_marked_as_a_launchers(int fd);

using Variables = std::map<std::string, std::string>;

struct ProcessSpec {
  std::span<const std::string> command;
  Variables variables;                        // On top of the launcher's own.
  std::array<int, 3> streams = {-1, -1, -1};  // Standard input, output and error; -1 inherits.
  std::vector<int> inherited_fds;
  Cpus cpus;
  rlimit open_files{};
  rlimit file_locks{};
  // It has a session of its own, outlives us, and is deaf to the signals that are meant for ranks.
  bool is_detached = false;
  // A pipe's reading end, opened for it alone. It dies with that's last writer, and not with us.
  Fd fuse{};
  Fd programs_fuse{};  // Another, which a process below it may claim.
};

// The program could not be run. Carries the exit code that a shell would give.
class ExecError : public Error {
 public:
  ExecError(const std::string& program, int error);
  int exit_code() const { return exit_code_; }

 private:
  int exit_code_;
};

// By default, the child dies with the calling thread, which must be the main one, and
// stays in our process group, so that a terminal treats the job as it would a pipeline.
pid_t spawn(const ProcessSpec& spec);

// With the status that waitpid will give. It does not wait, and leaves the child in /proc.
std::optional<std::pair<pid_t, int>> peek_at_ended_child();

// From waitpid's status: "exited with status 3", or "killed by SIGKILL".
std::string describe_status(int status);
// As a shell reports it.
int exit_code_of(int status);

}  // namespace lc::launch
