#pragma once

// A forked child is no part of its parent's job. It has none of the library's threads, and it is
// cut off from the rest at the fork: its copies of the descriptors lead nowhere, so that sockets
// close when the parent dies; the communicators' memory is not mapped in it; and library buffers
// and shared results become its own. What it has inherited is never destroyed, since that would say
// goodbye for the parent. Children of posix_spawn, system or vfork skip all this, and only exec.

#include <cstdint>

#include "shm/copied_at_fork.hpp"

namespace lc::runtime {

// Made before a process opens anything.
class ForkGuard {
 public:
  ForkGuard();
  // Whether this is a descendant of the process that made it.
  bool inherited() const;

 private:
  uint32_t forks_;
};

// Has `memory` follow every fork, for as long as this lives.
class ForkFollower {
 public:
  // The others may copy for seconds, so one that is `innermost` prepares after them and ends first.
  explicit ForkFollower(shm::CopiedAtFork& memory, bool innermost = false);
  ForkFollower(const ForkFollower&) = delete;
  ~ForkFollower();

 private:
  shm::CopiedAtFork& memory_;
};

}  // namespace lc::runtime
