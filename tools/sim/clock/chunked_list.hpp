#pragma once

#include <array>
#include <memory>
#include <vector>

namespace lc::sim {

// A list that grows to millions without ever being copied, and keeps its memory when cleared.
template <typename Item>
class ChunkedList {
 public:
  std::size_t size() const { return size_; }
  const Item& operator[](std::size_t index) const {
    return (*chunks_[index / kChunkItems])[index % kChunkItems];
  }

  void push_back(const Item& item) {
    if (size_ == chunks_.size() * kChunkItems)
      chunks_.push_back(std::make_unique_for_overwrite<Chunk>());
    (*chunks_[size_ / kChunkItems])[size_ % kChunkItems] = item;
    ++size_;
  }
  void clear() { size_ = 0; }

 private:
  static constexpr std::size_t kChunkItems = 4096;
  using Chunk = std::array<Item, kChunkItems>;

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::size_t size_ = 0;
};

}  // namespace lc::sim
