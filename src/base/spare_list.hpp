#pragma once

// Memory for objects of one type that come and go with every message. What was given back last is
// taken first, so it is still in the cache. For one thread at a time.

#include <sanitizer/asan_interface.h>

#include <new>
#include <utility>

#include "base/cache.hpp"

namespace lc {

class SpareList {
 public:
  SpareList() = default;
  SpareList(const SpareList&) = delete;
  ~SpareList() {
    while (first_) ::operator delete(std::exchange(first_, first_->next));
  }

  template <typename Item>
  void* take() {
    if (!first_) return ::operator new(sizeof(Item));
    ASAN_UNPOISON_MEMORY_REGION(first_, sizeof(Item));
    void* taken = std::exchange(first_, first_->next);
    if (first_) prefetch_for_writing(first_, sizeof(Item) + kCacheLineBytes - 1);
    return taken;
  }
  template <typename Item>
  void give_back(Item* destroyed) noexcept {
    static_assert(sizeof(Item) >= sizeof(Spare));
    first_ = new (static_cast<void*>(destroyed)) Spare{first_};
    ASAN_POISON_MEMORY_REGION(first_ + 1, sizeof(Item) - sizeof(Spare));
  }

 private:
  struct Spare {
    Spare* next;
  };

  Spare* first_ = nullptr;
};

}  // namespace lc
