#include "hosts/shell_process.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/system_calls.hpp"
#include "hosts/channel.hpp"
#include "launch/signals.hpp"

namespace lc::hosts {
namespace {

// Must not allocate: another thread may have held a lock at the fork.
[[noreturn]] void keep_watch(pid_t head, pid_t shell, int input, const std::string& goodbye) {
  ::dup2(input, STDIN_FILENO);
  close_descriptors_from(STDIN_FILENO + 1);
  ::setsid();  // Out of reach of what is sent to the head's group.
  ::prctl(PR_SET_NAME, "lc-sentinel");
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  while (::getppid() == head) ::sigwaitinfo(&all, nullptr);

  constexpr int kLimitMs = kTimeToHangUp / std::chrono::milliseconds(1);
  pollfd pipe{STDIN_FILENO, POLLOUT, 0};
  ::poll(&pipe, 1, kLimitMs);
  std::ignore = ::write(pipe.fd, goodbye.data(), goodbye.size());
  pipe.events = 0;  // Only for its reader's end.
  if (::poll(&pipe, 1, kLimitMs) == 0) ::kill(-shell, SIGKILL);
  ::_exit(EXIT_SUCCESS);
}

}  // namespace

ShellProcess::ShellProcess(launch::ProcessSpec spec, int input) {
  spec.is_detached = true;
  ::getrlimit(RLIMIT_LOCKS, &spec.file_locks);
  pid_ = launch::spawn(spec);
  const std::string goodbye = to_line(Goodbye{});
  const pid_t head = ::getpid();
  sentinel_ = ::fork();
  if (sentinel_ < 0) throw_errno(LC_ERR_RESOURCE, "start a process");
  if (sentinel_ == 0) keep_watch(head, pid_, input, goodbye);
}

// It has not been reaped, so its number is still its group's.
ShellProcess::~ShellProcess() {
  end_sentinel();
  if (pid_ != 0 && ::kill(-pid_, SIGKILL) == 0) ::waitpid(pid_, nullptr, 0);
}

void ShellProcess::end_sentinel() {
  if (sentinel_ == 0) return;
  ::kill(sentinel_, SIGKILL);
  ::waitpid(std::exchange(sentinel_, 0), nullptr, 0);
}

void ShellProcess::let_go() { ::waitpid(std::exchange(pid_, 0), nullptr, WNOHANG); }

void ShellProcess::terminate() const { ::kill(-pid_, SIGPIPE); }

bool ShellProcess::has_ended() const {
  siginfo_t ended{};
  return ::waitid(P_PID, pid_, &ended, WEXITED | WNOHANG | WNOWAIT) != 0 || ended.si_pid != 0;
}

}  // namespace lc::hosts
