#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace lc {

// Keeps things under numbers that stay small, for an event or a packet to carry.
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
  // Above every number that was ever given out.
  uint32_t bound() const { return items_.size(); }
  // The number that the next put will give.
  uint32_t next() const { return free_.empty() ? bound() : free_.back(); }
  uint32_t size() const { return items_.size() - free_.size(); }

  Item take(uint32_t number) {
    free_.push_back(number);
    return std::move(items_[number]);
  }

 private:
  std::vector<Item> items_;
  std::vector<uint32_t> free_;
};

}  // namespace lc
