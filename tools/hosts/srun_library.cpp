// liblatecomer-srun.so: makes our srun deaf to the signals that are meant for ranks, as our ssh is.
// It inherits them blocked and ignored, but asks for them all the same, and at a SIGTERM or SIGHUP
// kills its step without grace. Up to Slurm 25.11 it asks by sigwait, and later by sigaction.
//
// SIGPIPE is left to it, since by that we end a step that does not answer.

#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

namespace {

bool is_for_ranks(int number) {
  return number == SIGTERM || number == SIGHUP || number == SIGINT || number == SIGQUIT ||
         number == SIGUSR1 || number == SIGUSR2;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int sigwait(const sigset_t* set, int* number) {
  while (true) {
    siginfo_t sent{};
    *number = ::sigwaitinfo(set, &sent);
    if (*number < 0 && errno != EINTR) return errno;
    // It ends this thread by a SIGINT of its own.
    if (*number > 0 && (!is_for_ranks(*number) || sent.si_pid == ::getpid())) return 0;
  }
}

extern "C" [[gnu::visibility("default")]] int sigaction(int number, const struct sigaction* action,
                                                        struct sigaction* old) noexcept {
  const auto next = reinterpret_cast<decltype(&sigaction)>(::dlsym(RTLD_NEXT, "sigaction"));
  return next(number, is_for_ranks(number) ? nullptr : action, old);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
