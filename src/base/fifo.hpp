#pragma once

// A queue in one ring, which allocates only when it grows. A std::deque allocates as soon as it is
// made, and then for every few items that pass through. A ring that runs empty starts again at its
// first place, so a queue that is mostly short stays within the same few cache lines.

#include <cstddef>
#include <memory>
#include <utility>

#include "base/cache.hpp"

namespace lc {

template <typename Item>
class Fifo {
 public:
  Fifo() = default;
  Fifo(Fifo&& other) noexcept { swap(other); }
  Fifo& operator=(Fifo&& other) noexcept {
    Fifo(std::move(other)).swap(*this);
    return *this;
  }
  ~Fifo() {
    clear();
    if (ring_) std::allocator<Item>().deallocate(ring_, capacity_);
  }

  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  // Counted from the front. References last until the next push.
  Item& operator[](std::size_t index) { return ring_[(first_ + index) & (capacity_ - 1)]; }
  const Item& operator[](std::size_t index) const {
    return ring_[(first_ + index) & (capacity_ - 1)];
  }
  Item& front() { return ring_[first_]; }
  const Item& front() const { return ring_[first_]; }
  Item& back() { return (*this)[size_ - 1]; }

  template <typename From = Item>
  void push(From&& item) {
    push_made([&]() -> Item { return std::forward<From>(item); });
  }
  // What `make` returns is built in its place, and not moved.
  template <typename Make>
  void push_made(Make make) {
    if (size_ == capacity_) grow();
    ::new (static_cast<void*>(&(*this)[size_])) Item(make());
    ++size_;
  }
  // For a queue of large items that has grown into lines which it has not used lately.
  void prefetch_next_place() const {
    if (size_ < capacity_) prefetch_for_writing(&(*this)[size_], sizeof(Item));
  }
  void drop_front() {
    std::destroy_at(&front());
    first_ = --size_ == 0 ? 0 : (first_ + 1) & (capacity_ - 1);
  }
  Item pop() {
    Item item = std::move(front());
    drop_front();
    return item;
  }
  void clear() {
    while (!empty()) drop_front();
  }
  // Returns how many there were.
  template <typename Predicate>
  std::size_t erase_if(Predicate predicate) {
    const std::size_t before = size_;
    for (std::size_t left = before; left > 0; --left) {
      if (Item item = pop(); !predicate(item)) push(std::move(item));
    }
    return before - size_;
  }

 private:
  void swap(Fifo& other) noexcept {
    std::swap(ring_, other.ring_);
    std::swap(capacity_, other.capacity_);
    std::swap(first_, other.first_);
    std::swap(size_, other.size_);
  }

  [[gnu::noinline]] void grow() {
    Fifo larger;
    const std::size_t capacity = capacity_ == 0 ? 8 : 2 * capacity_;
    larger.ring_ = std::allocator<Item>().allocate(capacity);
    larger.capacity_ = capacity;
    for (; !empty(); drop_front())
      std::construct_at(larger.ring_ + larger.size_++, std::move(front()));
    swap(larger);
  }

  Item* ring_ = nullptr;
  std::size_t capacity_ = 0;  // Zero or a power of two.
  std::size_t first_ = 0;
  std::size_t size_ = 0;
};

}  // namespace lc
