#pragma once

namespace lc::shm {

// Shared memory into which the program holds pointers. A forked child must find it as it would
// ordinary memory: as it was at the fork, and its own. The kernel does not do that for shared
// pages, so the parent copies what the program holds, and the child moves the copies into place.
// Wherever it has no copy, for lack of memory or because nothing was held there, the child faults.
class CopiedAtFork {
 public:
  // Comes first and may take long, so it holds up no other thread's collective.
  virtual void copy_for_child() noexcept {}
  // Both by the thread that forks. Between them, no other can change what is held.
  virtual void before_fork() noexcept = 0;
  virtual void after_fork(bool in_child) noexcept = 0;

 protected:
  ~CopiedAtFork() = default;
};

}  // namespace lc::shm
