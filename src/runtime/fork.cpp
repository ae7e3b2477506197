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
// A signal's handler may fork while its thread is forking. So this has a bit for each, the
// innermost lowest, which says whether it prepares. In a rank all must, or a child could share its
// buffers.
thread_local std::atomic<uint64_t> open_forks = 0;

void before_fork() {
  const bool prepares = open_forks == 0 || has_been_a_rank;
  open_forks = 2 * open_forks + (prepares ? 1 : 0);
  if (!prepares) return;
  followers().mutex.lock();
  for (shm::CopiedAtFork* memory : followers().outer) memory->copy_for_child();
  for (shm::CopiedAtFork* memory : followers().outer) memory->before_fork();
  for (shm::CopiedAtFork* each : followers().innermost) each->before_fork();
}

void after_fork(bool in_child) {
  if (in_child) ++forks;
  if (open_forks % 2 == 1) {
    for (shm::CopiedAtFork* each : followers().innermost) each->after_fork(in_child);
    if (in_child) followers().innermost.clear();
    for (shm::CopiedAtFork* memory : followers().outer) memory->after_fork(in_child);
    if (in_child) followers().outer.clear();
    followers().mutex.unlock();
  }
  if (in_child && has_been_a_rank) disconnect_owned_descriptors();
  open_forks = open_forks / 2;
}

void follow_forks() {
  [[maybe_unused]] static const bool installed = [] {
    followers();
    try_lock_for_walk();  // Which registers its handlers, so that they prepare after these.
    if (::pthread_atfork(
            before_fork, [] { after_fork(false); }, [] { after_fork(true); }) != 0)
      throw std::bad_alloc();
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
