#pragma once

// Shared ownership of what comes and goes with every message. The count lies in the object and is
// not atomic, since a locked instruction waits for all earlier stores to reach their cache lines.
// So only one thread at a time may copy or drop the references to one object.

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace lc {

template <typename Item>
class Ref;

// It cannot follow the count, and would report leaks.
void hide_from_analyzer(void* object);

// The base of such an object. A copy of the object has no owners yet.
class Counted {
 public:
  // Ends the life of an object whose last reference has gone.
  using Disposer = void (*)(Counted*) noexcept;

  Counted() = default;
  Counted(const Counted& /*other*/) noexcept {}
  Counted& operator=(const Counted& /*other*/) noexcept {  // NOLINT(*-self-assignment)
    return *this;
  }

 private:
  template <typename Item>
  friend class Ref;

  Disposer dispose_ = nullptr;
  mutable uint32_t references_ = 0;
};

template <typename Item>
class Ref {
 public:
  Ref() = default;
  Ref(std::nullptr_t) {}  // NOLINT(*-explicit-*)
  // The first reference.
  Ref(Item* item, Counted::Disposer dispose) : item_(item) {
    item->dispose_ = dispose;
    item->references_ = 1;
#ifdef __clang_analyzer__
    hide_from_analyzer(item);
#endif
  }
  Ref(const Ref& other) noexcept : item_(other.item_) { retain(); }
  Ref(Ref&& other) noexcept : item_(std::exchange(other.item_, nullptr)) {}
  template <typename Other>
    requires std::convertible_to<Other*, Item*>
  Ref(Ref<Other> other) noexcept  // NOLINT(*-explicit-*)
      : item_(std::exchange(other.item_, nullptr)) {}
  Ref& operator=(Ref other) noexcept {
    std::swap(item_, other.item_);
    return *this;
  }
  ~Ref() {
    const Counted* counted = item_;
    if (counted && --counted->references_ == 0) counted->dispose_(const_cast<Counted*>(counted));
  }

  Item* get() const { return item_; }
  Item& operator*() const { return *item_; }
  Item* operator->() const { return item_; }
  explicit operator bool() const { return item_ != nullptr; }
  bool operator==(const Ref&) const = default;
  uint32_t use_count() const { return item_ ? item_->references_ : 0; }
  void reset() noexcept { *this = nullptr; }

  // The object must be of that type.
  template <typename Derived>
  Ref<Derived> downcast() && {
    Ref<Derived> derived;
    derived.item_ = static_cast<Derived*>(std::exchange(item_, nullptr));
    return derived;
  }

 private:
  template <typename Other>
  friend class Ref;

  void retain() const {
    if (item_) ++item_->references_;
  }

  Item* item_ = nullptr;
};

template <typename Item, typename... Arguments>
Ref<Item> make_ref(Arguments&&... arguments) {
  return {new Item(std::forward<Arguments>(arguments)...),
          [](Counted* item) noexcept { delete static_cast<Item*>(item); }};
}

// Keeps something alive, whatever it is.
using Owner = Ref<const Counted>;

template <typename Kept>
Owner owner_of(Kept kept) {
  struct Box : Counted {
    explicit Box(Kept&& moved) : content(std::move(moved)) {}
    Kept content;
  };
  return make_ref<Box>(std::move(kept));
}

}  // namespace lc
