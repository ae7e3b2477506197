#pragma once

// A forked child is no part of its parent's job. What keeps it from harming the job needs no fork
// handler, since the program's may run before ours, and some forks run none: the kernel gives it no
// shared mapping, and clears the mark by which ForkGuard knows its own process. The handlers only
// add to that. They make the child's copies of the descriptors lead nowhere, so that sockets close
// when the parent dies, and give it its own library buffers and shared results.
//
// The child has none of the library's threads. What it has inherited is never destroyed, since that
// would say goodbye for the parent. Children of posix_spawn, system or vfork only exec.

#include "shm/copied_at_fork.hpp"

namespace lc::runtime {

struct Followers;

// Made before a process opens anything.
class ForkGuard {
 public:
  ForkGuard();
  // Whether this is a descendant of the process that made it.
  bool inherited() const;

 private:
  const Followers* process_;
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
  Followers& all_;
};

}  // namespace lc::runtime
