#pragma once

#include <utility>
#include <vector>

namespace lc::sim {

// A queue that costs nothing until it is used. There are millions, and a std::deque allocates.
template <typename Item>
class Fifo {
 public:
  bool empty() const { return head_ == items_.size(); }
  std::size_t size() const { return items_.size() - head_; }
  Item& front() { return items_[head_]; }
  void prefetch_ahead() const {
    if (head_ + 2 < items_.size()) __builtin_prefetch(&items_[head_ + 2]);
  }
  void push(Item item) { items_.push_back(std::move(item)); }

  Item pop() {
    Item item = std::move(items_[head_++]);
    if (2 * head_ >= items_.size()) {
      items_.erase(items_.begin(), items_.begin() + head_);
      head_ = 0;
    }
    return item;
  }

 private:
  std::vector<Item> items_;
  std::size_t head_ = 0;
};

}  // namespace lc::sim
