#pragma once

// Tells a launcher who else has had a signal, which the kernel does not.
//
// A *canary* is an idle process below the launcher, which reports each signal that it gets. One is
// in the launcher's process group, and the other is reached only by what goes to every process.
// They are shells and no forks of ours, since `pkill` and `pidof` would take those for launchers.

#include "launch/child_process.hpp"
#include "launch/signals.hpp"

namespace lc::launch {

// It reports on the caller's standard output, and ends with the launcher. The caller is the
// launcher's child, and has one thread.
void start_canary(Route route);

// The launcher's end.
class Canaries {
 public:
  Canaries() = default;
  // Waits until both are ready, or have failed. Without them, a signal may arrive twice.
  explicit Canaries(Fd socket);

  int fd() const { return socket_.get(); }
  // Does not wait.
  std::optional<Signals::Signal> take();

 private:
  Fd socket_;
};

}  // namespace lc::launch
