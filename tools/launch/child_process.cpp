#include "launch/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <system_error>

#include "launch/signals.hpp"

namespace lc::launch {
namespace {

std::vector<std::string> environment_with(const Variables& variables) {
  std::vector<std::string> entries;
  for (char* const* entry = environ; *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    if (!variables.contains(name)) entries.emplace_back(*entry);
  }
  for (const auto& [name, value] : variables) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

std::vector<char*> as_c_list(std::span<const std::string> words) {
  std::vector<char*> list;
  for (const std::string& word : words) list.push_back(const_cast<char*>(word.c_str()));
  list.push_back(nullptr);
  return list;
}

// Runs in the child, and must not allocate: another thread may have held a lock at the fork.
// Returns only if the program cannot be run.
void become(const ProcessSpec& spec, pid_t parent, char* const* arguments,
            char* const* environment) {
  if (spec.is_detached) {
    ::setsid();
    for (const int number : kRanksSignals) std::signal(number, SIG_IGN);
  } else if (spec.fuse) {
    ::fcntl(spec.fuse.get(), F_SETFD, 0);
    ::fcntl(spec.fuse.get(), F_SETOWN, ::getpid());
  } else {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  }
  if (::getppid() != parent) return;
  for (int stream = 0; stream < 3; ++stream) {
    if (spec.streams[stream] >= 0) ::dup2(spec.streams[stream], stream);
  }
  for (const int fd : spec.inherited_fds) ::fcntl(fd, F_SETFD, 0);
  bind_to(spec.cpus);
  ::setrlimit(RLIMIT_NOFILE, &spec.open_files);
  ::setrlimit(RLIMIT_LOCKS, &spec.file_locks);
  // An ssh that shares a connection catches even what was ignored.
  const sigset_t blocked = spec.is_detached ? signal_set(kRanksSignals) : signal_set({});
  ::sigprocmask(SIG_SETMASK, &blocked, nullptr);
  ::execvpe(arguments[0], arguments, environment);
}

}  // namespace

Ends open_pipe() {
  int fds[2];
  if (::pipe2(fds, O_CLOEXEC) != 0) throw_errno(LC_ERR_RESOURCE, "open a pipe");
  return {Fd(fds[0]), Fd(fds[1])};
}

Ends open_socket_pair(int type) {
  int fds[2];
  if (::socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, fds) != 0) {
    throw_errno(LC_ERR_RESOURCE, "open a socket pair");
  }
  ::fcntl(fds[1], F_SETSIG, SIGKILL);  // Only a mark, since it has no O_ASYNC.
  return {Fd(fds[0]), Fd(fds[1])};
}

bool is_marked_as_a_launchers(int fd) { return ::fcntl(fd, F_GETSIG) == SIGKILL; }

ExecError::ExecError(const std::string& program, int error)
    : Error(LC_ERR_STARTUP,
            fmt::format("cannot run {}: {}", program, std::generic_category().message(error))),
      exit_code_(error == ENOENT ? 127 : 126) {}

pid_t spawn(const ProcessSpec& spec) {
  Ends report = open_pipe();  // A successful exec closes it unused.
  const std::vector<std::string> entries = environment_with(spec.variables);
  const std::vector<char*> environment = as_c_list(entries);
  const std::vector<char*> arguments = as_c_list(spec.command);
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) throw_errno(LC_ERR_RESOURCE, "start a process");
  if (child == 0) {
    become(spec, parent, arguments.data(), environment.data());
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

std::optional<std::pair<pid_t, int>> peek_at_ended_child() {
  siginfo_t child{};
  if (::waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) != 0 || child.si_pid == 0)
    return std::nullopt;
  const bool has_exited = child.si_code == CLD_EXITED;
  return std::pair(child.si_pid, has_exited ? W_EXITCODE(child.si_status, 0) : child.si_status);
}

std::string describe_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  constexpr std::array kNames{"HUP",  "INT",    "QUIT", "ILL",   "TRAP", "ABRT", "BUS",  "FPE",
                              "KILL", "USR1",   "SEGV", "USR2",  "PIPE", "ALRM", "TERM", "STKFLT",
                              "CHLD", "CONT",   "STOP", "TSTP",  "TTIN", "TTOU", "URG",  "XCPU",
                              "XFSZ", "VTALRM", "PROF", "WINCH", "POLL", "PWR",  "SYS"};
  static_assert(SIGSYS == kNames.size() && SIGUSR1 == 10);  // glibc names them only from 2.32 on.
  const size_t number = WTERMSIG(status);
  return number - 1 < kNames.size() ? fmt::format("killed by SIG{}", kNames[number - 1])
                                    : fmt::format("killed by signal {}", number);
}

int exit_code_of(int status) {
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace lc::launch
