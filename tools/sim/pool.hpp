#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace lc::sim {

// Keeps things under a number that is small enough for an event to carry.
template <typename Item>
class Pool {
 public:
  uint32_t put(Item item) {
    if (free_.empty()) {
      items_.push_back(std::move(item));
      return items_.size() - 1;
    }
    const uint32_t number = free_.back();
    free_.pop_back();
    items_[number] = std::move(item);
    return number;
  }

  // Valid until the next put.
  Item& operator[](uint32_t number) { return items_[number]; }

  Item take(uint32_t number) {
    free_.push_back(number);
    return std::move(items_[number]);
  }

 private:
  std::vector<Item> items_;
  std::vector<uint32_t> free_;
};

}  // namespace lc::sim
