#include "launch/signals.hpp"

#include <sys/signalfd.h>

#include "base/error.hpp"

namespace lc::launch {

Signals::Signals() {
  sigemptyset(&caught_);
  for (const int number : {SIGCHLD, SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGUSR1, SIGUSR2}) {
    // A shell starts background jobs with SIGINT ignored, and ranks would inherit that. But nohup
    // means what it says.
    if (std::signal(number, SIG_DFL) == SIG_IGN && number == SIGHUP) {
      std::signal(number, SIG_IGN);
    } else {
      sigaddset(&caught_, number);
    }
  }
  sigset_t blocked = caught_;
  // For good: a write fails instead.
  for (const int number : {SIGPIPE, SIGXFSZ}) sigaddset(&blocked, number);
  ::pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
  fd_ = Fd(::signalfd(-1, &caught_, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!fd_) throw_errno(LC_ERR_RESOURCE, "open a descriptor for signals");
}

std::optional<Signals::Signal> Signals::take() {
  signalfd_siginfo info{};
  if (::read(fd_.get(), &info, sizeof info) != sizeof info) return std::nullopt;
  const auto number = static_cast<int>(info.ssi_signo);
  if (!ending_ && ends_the_job(number)) ending_ = number;
  return Signal{number, info.ssi_code == SI_KERNEL && (number == SIGINT || number == SIGQUIT)};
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
