#pragma once

// Memory for objects of one type that come and go with every message. What was given back last is
// taken first, so it is still in the cache. For one thread at a time.

#include <sanitizer/asan_interface.h>

#include <array>
#include <forward_list>
#include <new>
#include <utility>

#include "base/cache.hpp"

namespace lc {

class SpareList {
 public:
  SpareList() = default;
  SpareList(const SpareList&) = delete;

  template <typename Item>
  void* take() {
    if (!first_) add_slab(round_up(sizeof(Item), kCacheLineBytes));
    ASAN_UNPOISON_MEMORY_REGION(first_, sizeof(Item));
    void* taken = std::exchange(first_, first_->next);
    if (first_) prefetch_lines_for_writing<ceil_div(sizeof(Item), kCacheLineBytes)>(first_);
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
  // Side by side, they take fewer lines and pages.
  struct alignas(2 * kCacheLineBytes) Slab {
    std::array<std::byte, 8 * kKiB> bytes;
  };

  [[gnu::cold]] void add_slab(size_t item_bytes) {
    auto& bytes = slabs_.emplace_front().bytes;
    for (size_t index = bytes.size() / item_bytes; index-- > 0;)
      first_ = new (&bytes[index * item_bytes]) Spare{first_};
  }

  Spare* first_ = nullptr;
  std::forward_list<Slab> slabs_;
};

}  // namespace lc
