#include "runtime/fork.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <memory>
#include <mutex>
#include <vector>

#include "base/fd.hpp"
#include "base/loader_walks.hpp"

namespace lc::runtime {

// Those of one process. Never destroyed, because communicators may be freed by other static
// objects' destructors, and because its address tells that process from its descendants.
struct Followers {
  const Followers* of_ancestor;  // Only so that leak checkers find it.
  std::mutex mutex;
  std::vector<shm::CopiedAtFork*> outer;
  std::vector<shm::CopiedAtFork*> innermost;
  std::atomic<pthread_t> prepared_by{};  // Not thread-local, since the first use of that allocates.
};

namespace {

// This process's, or else those of the nearest ancestor that had any.
constinit std::atomic<Followers*> latest = nullptr;
// This process's. The kernel clears the page in every child, before any handler runs.
constinit std::atomic<std::atomic<Followers*>*> own_page = nullptr;

Followers* own() { return own_page.load()->load(); }

// Not so for a fork that was under way when the process's first lc_init began.
bool has_prepared(const Followers* all) { return all && all->prepared_by == ::pthread_self(); }

void before_fork() {
  Followers* const all = own();
  if (!all) return;
  all->mutex.lock();
  for (shm::CopiedAtFork* memory : all->outer) memory->copy_for_child();
  for (shm::CopiedAtFork* memory : all->outer) memory->before_fork();
  for (shm::CopiedAtFork* each : all->innermost) each->before_fork();
  all->prepared_by = ::pthread_self();
}

void end_fork(Followers* all, bool in_child) {
  if (!has_prepared(all)) return;
  all->prepared_by = pthread_t{};
  for (shm::CopiedAtFork* each : all->innermost) each->after_fork(in_child);
  for (shm::CopiedAtFork* memory : all->outer) memory->after_fork(in_child);
  all->mutex.unlock();
}

void in_parent() { end_fork(own(), false); }

// It must not allocate, since an allocator's own handler may not have run yet.
void in_child() {
  ForkDelay::in_child();
  if (own_page) *own_page.load() = nullptr;  // For Linux before 4.14.
  end_fork(latest, true);
  disconnect_owned_descriptors();
}

// A child's handlers run in the order of registration, and a fork that is under way skips new ones.
// So these come as the library is loaded. But `before_fork` waits for lc_init, since it must
// prepare before a handler that locks the program's malloc.
const int kErrorAtLoad = ::pthread_atfork(ForkDelay::before_fork, ForkDelay::in_parent, in_child);

bool start_following_forks() {
  void* page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw std::bad_alloc();
  ::madvise(page, 1, MADV_WIPEONFORK);
  own_page = new (page) std::atomic<Followers*>;
  try_lock_for_walk();  // Which registers its handlers, so that they prepare after these.
  if (kErrorAtLoad != 0 || ::pthread_atfork(before_fork, in_parent, nullptr) != 0)
    throw std::bad_alloc();
  return true;
}

Followers& followers() {
  [[maybe_unused]] static const bool follows_forks = start_following_forks();
  Followers* all = own();
  if (all) return *all;
  auto fresh = std::make_unique<Followers>();
  fresh->of_ancestor = latest;
  if (!own_page.load()->compare_exchange_strong(all, fresh.get())) return *all;
  latest = fresh.get();
  return *fresh.release();
}

}  // namespace

ForkGuard::ForkGuard() : process_(&followers()) {}

bool ForkGuard::inherited() const { return process_ != own(); }

ForkFollower::ForkFollower(shm::CopiedAtFork& memory, bool innermost)
    : memory_(memory), all_(followers()) {
  const std::lock_guard lock(all_.mutex);
  (innermost ? all_.innermost : all_.outer).push_back(&memory);
}

ForkFollower::~ForkFollower() {
  const std::lock_guard lock(all_.mutex);
  std::erase(all_.outer, &memory_);
  std::erase(all_.innermost, &memory_);
}

}  // namespace lc::runtime
