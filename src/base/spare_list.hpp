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

// For std::allocate_shared. The list must outlive the objects.
template <typename Item>
struct SpareAllocator {
  using value_type = Item;  // NOLINT(readability-identifier-naming): as the standard requires.

  explicit SpareAllocator(SpareList& list) : spares(&list) {}
  template <typename Other>
  explicit SpareAllocator(const SpareAllocator<Other>& other) : spares(other.spares) {}
  bool operator==(const SpareAllocator&) const = default;

  Item* allocate(std::size_t /*one*/) { return static_cast<Item*>(spares->take<Item>()); }
  void deallocate(Item* item, std::size_t /*one*/) { spares->give_back(item); }

  SpareList* spares;
};

}  // namespace lc
