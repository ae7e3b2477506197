#pragma once

// A vector of at most so many items, which lie within it, like C++26's std::inplace_vector. Only
// the places in use are ever touched.

#include <cstddef>
#include <initializer_list>
#include <memory>
#include <utility>

#include "base/check.hpp"

namespace lc {

template <typename Item, std::size_t kCapacity>
class InplaceVector {
 public:
  InplaceVector() {}  // NOLINT(*-equals-default,*-member-init): that would zero the places.
  InplaceVector(std::initializer_list<Item> items) { append(items); }
  InplaceVector(const InplaceVector& other) { append(other); }
  InplaceVector(InplaceVector&& other) noexcept { take(other); }
  InplaceVector& operator=(const InplaceVector& other) {
    if (this != &other) clear(), append(other);
    return *this;
  }
  InplaceVector& operator=(InplaceVector&& other) noexcept {
    if (this != &other) clear(), take(other);
    return *this;
  }
  ~InplaceVector() { clear(); }

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Item* begin() { return items_; }
  Item* end() { return items_ + size_; }
  const Item* begin() const { return items_; }
  const Item* end() const { return items_ + size_; }
  Item& operator[](std::size_t index) { return items_[index]; }
  const Item& operator[](std::size_t index) const { return items_[index]; }
  Item& back() { return items_[size_ - 1]; }
  const Item& back() const { return items_[size_ - 1]; }

  void push_back(Item item) {
    LC_CHECK(size_ < kCapacity);
    std::construct_at(end(), std::move(item));
    ++size_;
  }
  void pop_back() noexcept { std::destroy_at(items_ + --size_); }
  void clear() noexcept { std::destroy_n(begin(), std::exchange(size_, 0)); }

 private:
  template <typename Items>
  void append(const Items& items) {
    for (const Item& item : items) push_back(item);
  }
  void take(InplaceVector& other) noexcept {
    std::uninitialized_move(other.begin(), other.end(), begin());
    size_ = other.size_;
    other.clear();
  }

  std::size_t size_ = 0;
  union {
    Item items_[kCapacity];  // NOLINT(*-avoid-c-arrays,readability-identifier-naming)
  };
};

}  // namespace lc
