#pragma once

// Makes counted objects, and keeps those that are dropped for the next time, with whatever their
// members have allocated. The last one dropped is taken first, so it is still in the cache. The
// objects may outlive the pool. For one thread at a time, and so are they.

#include "base/counted.hpp"

namespace lc {

// `Item::clear()` is called when the last reference goes.
template <typename Item>
class RefPool {
 public:
  Ref<Item> take() {
    if (!shelf_) shelf_ = make_ref<Shelf>();
    Pooled* item = shelf_->first ? std::exchange(shelf_->first, shelf_->first->next) : new Pooled;
    item->home = shelf_;
    return {item, put_back};
  }

 private:
  struct Pooled;
  struct Shelf : Counted {
    Shelf() = default;
    Shelf(const Shelf&) = delete;
    ~Shelf() {
      while (first) delete std::exchange(first, first->next);
    }

    Pooled* first = nullptr;
  };
  struct Link {
    Ref<Shelf> home;  // While it is in use.
    Pooled* next = nullptr;
  };
  struct Pooled : Link, Item {};

  static void put_back(Counted* dropped) noexcept {
    auto* item = static_cast<Pooled*>(dropped);
    item->clear();
    const Ref<Shelf> home = std::move(item->home);
    item->next = std::exchange(home->first, item);
  }

  Ref<Shelf> shelf_;
};

}  // namespace lc
