#pragma once

#include <atomic>
#include <utility>

namespace lc {

// Carries values from any threads to one that must never wait for them. A mutex would not do: on an
// oversubscribed core its holder can be kept from running for a second.
template <typename T>
class Mailbox {
 public:
  ~Mailbox() {
    while (taken_ != nullptr || newest_.load() != nullptr) drain([](const T&) {});
  }

  void post(T value) {
    auto* letter = new Letter{std::move(value), newest_.load(std::memory_order_relaxed)};
    while (!newest_.compare_exchange_weak(letter->next, letter, std::memory_order_release)) {
    }
  }

  // Passes on the values in the order in which they were posted. If `handle` throws, the next call
  // begins with the same value.
  template <typename Handle>
  void drain(Handle handle) {
    if (taken_ == nullptr) {
      Letter* letter = newest_.exchange(nullptr, std::memory_order_acquire);
      while (letter != nullptr) letter = std::exchange(letter->next, std::exchange(taken_, letter));
    }
    while (taken_ != nullptr) {
      handle(taken_->value);
      delete std::exchange(taken_, taken_->next);
    }
  }

 private:
  struct Letter {
    T value;
    Letter* next;  // The older one, or once taken, the newer.
  };

  std::atomic<Letter*> newest_ = nullptr;
  Letter* taken_ = nullptr;
};

}  // namespace lc
