#include "runtime/fork.hpp"

#include <pthread.h>

#include <mutex>
#include <vector>

#include "base/fd.hpp"
#include "base/loader_walks.hpp"

namespace lc::runtime {

namespace {

struct Followers {
  std::mutex mutex;
  std::vector<shm::CopiedAtFork*> outer;
  std::vector<shm::CopiedAtFork*> innermost;
};

// Never destroyed, because communicators may be freed by other static objects' destructors.
Followers& followers() {
  static auto* const instance = new Followers;
  return *instance;
}

// Between the first process that used the library and this one. Changes only while a new child has
// its one thread.
uint32_t forks = 0;

void before_fork() {
  followers().mutex.lock();
  for (shm::CopiedAtFork* memory : followers().outer) memory->copy_for_child();
  for (shm::CopiedAtFork* memory : followers().outer) memory->before_fork();
  for (shm::CopiedAtFork* each : followers().innermost) each->before_fork();
}

void in_parent() {
  for (shm::CopiedAtFork* each : followers().innermost) each->after_fork(false);
  for (shm::CopiedAtFork* memory : followers().outer) memory->after_fork(false);
  followers().mutex.unlock();
}

void in_child() {
  ++forks;
  for (shm::CopiedAtFork* each : followers().innermost) each->after_fork(true);
  followers().innermost.clear();
  for (shm::CopiedAtFork* memory : followers().outer) memory->after_fork(true);
  followers().outer.clear();
  disconnect_owned_descriptors();
  followers().mutex.unlock();
}

}  // namespace

ForkGuard::ForkGuard() : forks_(forks) {
  [[maybe_unused]] static const bool installed = [] {
    followers();
    try_lock_for_walk();  // Which registers its handlers, so that they prepare after these.
    if (::pthread_atfork(before_fork, in_parent, in_child) != 0) throw std::bad_alloc();
    return true;
  }();
}

bool ForkGuard::inherited() const { return forks_ != forks; }

ForkFollower::ForkFollower(shm::CopiedAtFork& memory, bool innermost) : memory_(memory) {
  const std::lock_guard lock(followers().mutex);
  (innermost ? followers().innermost : followers().outer).push_back(&memory);
}

ForkFollower::~ForkFollower() {
  const std::lock_guard lock(followers().mutex);
  std::erase(followers().outer, &memory_);
  std::erase(followers().innermost, &memory_);
}

}  // namespace lc::runtime
