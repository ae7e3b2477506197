#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>
#include <vector>

namespace lc {

// Carries values from any threads to one that must never wait for them. A mutex would not do: on a
// crowded core its holder can be kept from running for a second.
template <typename T>
class Mailbox {
 public:
  ~Mailbox() {
    for (std::unique_ptr<Letter> letter(newest_.load()); letter;) letter.reset(letter->older);
  }

  void post(T value) {
    auto* letter = new Letter{std::move(value), newest_.load(std::memory_order_relaxed)};
    while (!newest_.compare_exchange_weak(letter->older, letter, std::memory_order_release)) {
    }
  }

  // In the order in which they were posted.
  std::vector<T> take_all() {
    std::vector<T> values;
    std::unique_ptr<Letter> letter(newest_.exchange(nullptr, std::memory_order_acquire));
    for (; letter; letter.reset(letter->older)) values.push_back(std::move(letter->value));
    std::ranges::reverse(values);
    return values;
  }

 private:
  struct Letter {
    T value;
    Letter* older;
  };

  std::atomic<Letter*> newest_ = nullptr;
};

}  // namespace lc
