#include "launch/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <system_error>

namespace lc::launch {
namespace {

// Runs in the child. Returns only if the program cannot be run.
void become(const ProcessSpec& spec, pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) return;
  for (int stream = 0; stream < 3; ++stream) {
    if (spec.streams[stream] >= 0) ::dup2(spec.streams[stream], stream);
  }
  for (const int fd : spec.inherited_fds) ::fcntl(fd, F_SETFD, 0);
  for (const auto& [name, value] : spec.variables) ::setenv(name.c_str(), value.c_str(), 1);
  bind_to(spec.cpus);
  ::setrlimit(RLIMIT_NOFILE, &spec.open_files);
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);

  std::vector<char*> arguments;
  for (const std::string& word : spec.command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  ::execvp(arguments.front(), arguments.data());
}

}  // namespace

Ends open_pipe() {
  int fds[2];
  if (::pipe2(fds, O_CLOEXEC) != 0) throw_errno(LC_ERR_RESOURCE, "open a pipe");
  return {Fd(fds[0]), Fd(fds[1])};
}

Ends open_socket_pair() {
  int fds[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, fds) != 0) {
    throw_errno(LC_ERR_RESOURCE, "open a socket pair");
  }
  return {Fd(fds[0]), Fd(fds[1])};
}

ExecError::ExecError(const std::string& program, int error)
    : Error(LC_ERR_STARTUP,
            fmt::format("cannot run {}: {}", program, std::generic_category().message(error))),
      exit_code_(error == ENOENT ? 127 : 126) {}

pid_t spawn(const ProcessSpec& spec) {
  Ends report = open_pipe();  // A successful exec closes it unused.
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) throw_errno(LC_ERR_RESOURCE, "start a process");
  if (child == 0) {
    become(spec, parent);
    const int error = errno;
    std::ignore = ::write(report.theirs.get(), &error, sizeof error);
    ::_exit(EXIT_FAILURE);
  }
  report.theirs = Fd();
  int error = 0;
  if (::read(report.ours.get(), &error, sizeof error) > 0) {
    throw ExecError(spec.command.front(), error);
  }
  return child;
}

std::string describe_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  const char* name = ::sigabbrev_np(WTERMSIG(status));
  return name != nullptr ? fmt::format("killed by SIG{}", name)
                         : fmt::format("killed by signal {}", WTERMSIG(status));
}

int exit_code_of(int status) {
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace lc::launch
