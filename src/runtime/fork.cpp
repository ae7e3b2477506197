#include "runtime/fork.hpp"

#include <pthread.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "base/fd.hpp"
#include "base/loader_walks.hpp"
#include "base/out_of_memory.hpp"

namespace lc::runtime {

namespace {

struct Followers {
  std::mutex mutex;
  std::vector<shm::CopiedAtFork*> outer;
  std::vector<shm::CopiedAtFork*> innermost;
  std::atomic<pthread_t> forking_thread{};  // Which has prepared them, and holds the mutex.
};

// Never destroyed, because communicators may be freed by other static objects' destructors.
Followers& followers() {
  static auto* const instance = new Followers;
  return *instance;
}

// Between the first process that used the library and this one. Changes only while a new child has
// its one thread.
uint32_t forks = 0;
std::atomic<bool> has_been_a_rank = false;

// A process that has only loaded the library forks as it would without, also in a signal's handler.
void before_fork() {
  if (!has_been_a_rank) return;
  followers().mutex.lock();
  followers().forking_thread = ::pthread_self();
  for (shm::CopiedAtFork* memory : followers().outer) memory->copy_for_child();
  for (shm::CopiedAtFork* memory : followers().outer) memory->before_fork();
  for (shm::CopiedAtFork* each : followers().innermost) each->before_fork();
}

void in_parent() {
  if (followers().forking_thread != ::pthread_self()) return;
  for (shm::CopiedAtFork* each : followers().innermost) each->after_fork(false);
  for (shm::CopiedAtFork* memory : followers().outer) memory->after_fork(false);
  followers().forking_thread = 0;
  followers().mutex.unlock();
}

void in_child() {
  if (followers().forking_thread != ::pthread_self()) return;
  ++forks;
  for (shm::CopiedAtFork* each : followers().innermost) each->after_fork(true);
  followers().innermost.clear();
  for (shm::CopiedAtFork* memory : followers().outer) memory->after_fork(true);
  followers().outer.clear();
  disconnect_owned_descriptors();
  followers().forking_thread = 0;
  followers().mutex.unlock();
}

void follow_forks() {
  [[maybe_unused]] static const bool installed = [] {
    followers();
    lock_for_walk();  // Which registers its handlers, so that they prepare after these.
    if (::pthread_atfork(before_fork, in_parent, in_child) != 0) throw std::bad_alloc();
    return true;
  }();
}

// The first handlers to be registered prepare last. So those of the program, which may wait for a
// collective to end, have run before ours take the locks that it needs.
[[gnu::constructor]] void at_load() { if_memory_allows(follow_forks); }

}  // namespace

ForkGuard::ForkGuard() : forks_(forks) {
  follow_forks();
  has_been_a_rank = true;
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
