#pragma once

// A hash table for 32-bit keys that are never removed, such as a node's peers. It is one array with
// linear probing, so a lookup costs one cache miss where std::unordered_map's costs three.

#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/cache.hpp"

namespace lc {

template <typename Value>
class FlatMap {
 public:
  // Pointers and references last until the next key is added.
  const Value* find(uint32_t key) const {
    if (size_ == 0) return nullptr;
    const Slot& slot = slots_[index_of(key)];
    return slot.used ? &slot.value : nullptr;
  }

  Value* find(uint32_t key) { return const_cast<Value*>(std::as_const(*this).find(key)); }

  // Starts to fetch what a lookup of that key will read first.
  void prefetch(uint32_t key) const {
    if (size_ == 0) return;
    prefetch_lines<ceil_div(2 * sizeof(Slot), kCacheLineBytes)>(&slots_[first_index_of(key)]);
  }

  // If the key is new, this first adds a value made of `initial`.
  template <typename... Initial>
  Value& find_or_add(uint32_t key, Initial&&... initial) {
    Value* found = find(key);
    return found != nullptr ? *found : add(key, Value(std::forward<Initial>(initial)...));
  }

  template <typename Visit>
  void for_each(Visit visit) {
    for (Slot& slot : slots_) {
      if (slot.used) visit(slot.value);
    }
  }

 private:
  struct Slot {
    uint32_t key = 0;
    bool used = false;
    Value value{};
  };

  // Fibonacci hashing spreads ranks that are a power of two apart.
  std::size_t first_index_of(uint32_t key) const { return key * 0x9e3779b97f4a7c15 >> shift_; }
  // The key's slot, or the empty one where it belongs.
  std::size_t index_of(uint32_t key) const {
    std::size_t index = first_index_of(key);
    while (slots_[index].used && slots_[index].key != key)
      index = (index + 1) & (UINT64_MAX >> shift_);
    return index;
  }

  [[gnu::noinline]] Value& add(uint32_t key, Value value) {
    if (2 * size_ >= slots_.size()) grow();
    ++size_;
    return (slots_[index_of(key)] = {key, true, std::move(value)}).value;
  }

  void grow() {
    std::vector<Slot> larger(slots_.empty() ? 8 : 2 * slots_.size());
    shift_ = 64 - std::countr_zero(larger.size());
    for (Slot& slot : std::exchange(slots_, std::move(larger))) {
      if (slot.used) slots_[index_of(slot.key)] = std::move(slot);
    }
  }

  std::vector<Slot> slots_;  // A power of two of them, at most half used.
  uint32_t size_ = 0;
  uint32_t shift_ = 0;
};

}  // namespace lc
