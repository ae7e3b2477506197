#include "base/loader_walks.hpp"

#include <pthread.h>

#include <memory>
#include <new>

namespace lc {

// Recursive, because a signal handler may fork. In the child, its owner has another thread id.
std::recursive_mutex& loader_walk_mutex() {
  static constinit std::recursive_mutex mutex;
  [[maybe_unused]] static const bool follows_forks = [] {
    if (::pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); },
                         [] { std::construct_at(&mutex); }) != 0)
      throw std::bad_alloc();
    return true;
  }();
  return mutex;
}

}  // namespace lc
