#pragma once

// An allocator for the few kinds of object that every message needs. One thread makes them and
// another drops them, for which malloc takes a lock, and then hands out memory that has long left
// the cache. Here each thread keeps what it has dropped, and reuses the latest first.

#include <cstddef>
#include <memory>
#include <vector>

#include "base/counted.hpp"

namespace lc::sim {

template <typename Item>
class Recycler {
 public:
  using value_type = Item;  // NOLINT(readability-identifier-naming): as the standard requires.

  Recycler() = default;
  template <typename Other>
  explicit Recycler(const Recycler<Other>& /*other*/) {}
  bool operator==(const Recycler&) const = default;

  // Only ever one at a time.
  Item* allocate(std::size_t /*count*/) {
    std::vector<Item*>& spare = spares().items;
    if (spare.empty()) return std::allocator<Item>().allocate(1);
    Item* item = spare.back();
    spare.pop_back();
    return item;
  }

  void deallocate(Item* item, std::size_t /*count*/) {
    std::vector<Item*>& spare = spares().items;
    if (spare.size() == kMostSpares) return std::allocator<Item>().deallocate(item, 1);
    spare.push_back(item);
  }

 private:
  // A thread that drops more than it makes must not hoard them.
  static constexpr std::size_t kMostSpares = 4096;

  struct Spares {
    Spares() { items.reserve(kMostSpares); }
    Spares(const Spares&) = delete;
    ~Spares() {
      for (Item* item : items) std::allocator<Item>().deallocate(item, 1);
    }
    std::vector<Item*> items;
  };

  static Spares& spares() {
    thread_local Spares own;
    return own;
  }
};

template <typename Item>
std::shared_ptr<Item> make_recycled(Item item) {
  return std::allocate_shared<Item>(Recycler<Item>(), std::move(item));
}

template <typename Item>
Ref<Item> make_recycled_ref(Item item) {
  return {std::construct_at(Recycler<Item>().allocate(1), std::move(item)),
          [](Counted* dropped) noexcept {
            auto* spare = static_cast<Item*>(dropped);
            std::destroy_at(spare);
            Recycler<Item>().deallocate(spare, 1);
          }};
}

}  // namespace lc::sim
