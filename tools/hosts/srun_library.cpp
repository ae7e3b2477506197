// liblatecomer-srun.so: makes our srun deaf to the signals that are meant for ranks, as our ssh is.
// It inherits them blocked and ignored, but asks for them all the same, and at a SIGTERM or SIGHUP
// kills its step without grace. Up to Slurm 25.11 it asks by sigwait, and later by sigaction.
//
// SIGQUIT is left to it, since by that we end a step that does not answer.

#include <dlfcn.h>

#include <csignal>

namespace {

bool is_for_ranks(int number) {
  return number == SIGTERM || number == SIGHUP || number == SIGINT || number == SIGUSR1 ||
         number == SIGUSR2;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int sigwait(const sigset_t* set, int* number) {
  const auto next = reinterpret_cast<decltype(&sigwait)>(::dlsym(RTLD_NEXT, "sigwait"));
  while (true) {
    const int error = next(set, number);
    if (error != 0 || !is_for_ranks(*number)) return error;
  }
}

extern "C" [[gnu::visibility("default")]] int sigaction(int number, const struct sigaction* action,
                                                        struct sigaction* old) noexcept {
  const auto next = reinterpret_cast<decltype(&sigaction)>(::dlsym(RTLD_NEXT, "sigaction"));
  return next(number, is_for_ranks(number) ? nullptr : action, old);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
