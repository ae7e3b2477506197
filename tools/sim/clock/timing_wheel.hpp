#pragma once

// A hierarchical timing wheel: a priority queue for keys that never fall below the last one taken.
// An item lies on the level of the highest byte in which its key differs from that one, in the slot
// of that byte's value, and sinks as its turn nears. Equal keys keep their order.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/check.hpp"

namespace lc::sim {

// An item's key is its `at`, in nanoseconds, over `unit`.
template <typename Item>
class TimingWheel {
 public:
  explicit TimingWheel(uint64_t unit) : unit_(unit) {}

  void push(const Item& item) {
    const uint64_t key = key_of(item);
    LC_CHECK(key >= current_);
    const size_t level = (std::bit_width((key ^ current_) | 1) - 1) / 8;
    const size_t slot = level * kSlots + (key >> 8 * level) % kSlots;
    slots_[slot].push_back(item);
    occupied_[slot / 64] |= uint64_t{1} << slot % 64;
  }

  // No key is lower. The greatest of all numbers if the wheel is empty.
  uint64_t bound() const {
    const size_t slot = first_slot();
    if (slot == slots_.size()) return UINT64_MAX;
    const size_t shift = 8 * (slot / kSlots);
    return ((current_ >> shift & ~(kSlots - 1)) | slot % kSlots) << shift;
  }

  // Replaces `items` with those of the lowest key, and returns true, if that key is below `limit`.
  bool take(uint64_t limit, std::vector<Item>& items) {
    for (uint64_t least = bound(); least < limit; least = bound()) {
      const size_t slot = first_slot();
      current_ = least;
      occupied_[slot / 64] &= ~(uint64_t{1} << slot % 64);
      if (slot < kSlots) {
        items.clear();
        items.swap(slots_[slot]);
        return true;
      }
      // These slots take turns at holding nearly everything, so they do not keep their memory.
      for (const Item& item : std::vector(std::move(slots_[slot]))) push(item);
    }
    return false;
  }

 private:
  static constexpr size_t kLevels = 8;
  static constexpr size_t kSlots = 256;

  uint64_t key_of(const Item& item) const {
    return unit_ == 1 ? item.at.count() : item.at.count() / unit_;
  }
  size_t first_slot() const {
    const auto word = std::ranges::find_if(occupied_, [](uint64_t bits) { return bits != 0; });
    if (word == occupied_.end()) return slots_.size();
    return 64 * (word - occupied_.begin()) + std::countr_zero(*word);
  }

  uint64_t unit_;
  uint64_t current_ = 0;
  std::array<uint64_t, kLevels * kSlots / 64> occupied_{};
  std::array<std::vector<Item>, kLevels * kSlots> slots_;
};

}  // namespace lc::sim
