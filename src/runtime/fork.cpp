#include "runtime/fork.hpp"

#include <pthread.h>

#include "base/error.hpp"

namespace lc::runtime {

namespace {

struct Heaps {
  std::mutex mutex;
  std::vector<shm::Heap*> all;
};

// Never destroyed, because communicators may be freed by other static objects' destructors.
Heaps& heaps() {
  static auto* const instance = new Heaps;
  return *instance;
}

// Between the first process that used the library and this one. Changes only while a new child has
// its one thread.
uint32_t forks = 0;

void before_fork() {
  heaps().mutex.lock();
  for (shm::Heap* heap : heaps().all) heap->before_fork();
}

void in_parent() {
  for (shm::Heap* heap : heaps().all) heap->after_fork(false);
  heaps().mutex.unlock();
}

void in_child() {
  ++forks;
  for (shm::Heap* heap : heaps().all) heap->after_fork(true);
  heaps().all.clear();
  disconnect_owned_descriptors();
  heaps().mutex.unlock();
}

}  // namespace

ForkGuard::ForkGuard() : forks_(forks) {
  [[maybe_unused]] static const bool installed = [] {
    heaps();
    if (::pthread_atfork(before_fork, in_parent, in_child) != 0) throw std::bad_alloc();
    return true;
  }();
}

bool ForkGuard::inherited() const { return forks_ != forks; }

HeapAtFork::HeapAtFork(shm::Heap& heap) : heap_(heap) {
  const std::lock_guard lock(heaps().mutex);
  heaps().all.push_back(&heap);
}

HeapAtFork::~HeapAtFork() {
  const std::lock_guard lock(heaps().mutex);
  std::erase(heaps().all, &heap_);
}

}  // namespace lc::runtime
