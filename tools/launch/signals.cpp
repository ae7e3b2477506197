#include "launch/signals.hpp"

#include <sys/signalfd.h>

#include "base/error.hpp"

namespace lc::launch {

sigset_t signal_set(std::span<const int> numbers) {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : numbers) sigaddset(&set, number);
  return set;
}

void Signals::send(pid_t pid, int number, Route route) {
  ::sigqueue(pid, SIGRTMIN, {.sival_int = static_cast<int>(encode(number, route))});
}

bool Signals::is_one_on_its_way() {
  sigset_t pending;
  return ::sigpending(&pending) == 0 && sigismember(&pending, SIGRTMIN) == 1;
}

Signals::Signals() : caught_(signal_set(kRanksSignals)) {
  sigaddset(&caught_, SIGCHLD);
  // A shell starts background jobs with SIGINT ignored, and ranks would inherit that. But nohup
  // means what it says.
  struct sigaction hang_up {};
  ::sigaction(SIGHUP, nullptr, &hang_up);
  if (hang_up.sa_handler == SIG_IGN) sigdelset(&caught_, SIGHUP);
  sigset_t taken = caught_;
  sigaddset(&taken, SIGRTMIN);
  sigset_t blocked = taken;
  // For good: a write fails instead.
  for (const int number : {SIGPIPE, SIGXFSZ}) sigaddset(&blocked, number);
  ::pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
  for (int number = 1; number < NSIG; ++number) {
    if (sigismember(&caught_, number) == 1) std::signal(number, SIG_DFL);
  }
  fd_ = Fd(::signalfd(-1, &taken, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!fd_) throw_errno(LC_ERR_RESOURCE, "open a descriptor for signals");
}

std::optional<Signals::Signal> Signals::take() {
  signalfd_siginfo info{};
  if (::read(fd_.get(), &info, sizeof info) != sizeof info) return std::nullopt;
  const auto number = static_cast<int>(info.ssi_signo);
  Signal signal{number, info.ssi_code == SI_KERNEL && (number == SIGINT || number == SIGQUIT)};
  if (number == SIGRTMIN) signal = decode(info.ssi_int);
  if (!ending_ && ends_the_job(signal.number)) ending_ = signal.number;
  return signal;
}

std::optional<int> Signals::take_ending() {
  while (take()) {
  }
  return ending_;
}

void Signals::release() {
  take_ending();
  ::pthread_sigmask(SIG_UNBLOCK, &caught_, nullptr);
}

}  // namespace lc::launch
