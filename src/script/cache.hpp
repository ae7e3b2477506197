#pragma once

#include <algorithm>
#include <memory>
#include <utility>

#include "script/script.hpp"

namespace lc::script {

// The scripts that one node of a communicator has played lately, or what follows from them. `Key`
// is all that their builder reads, apart from the layout and the node. Used by one thread at a
// time.
template <typename Key, typename Value = Script>
class Cache {
 public:
  // On busy cores one call alone has about 20 plans: see journal/bugs/steady-step-allocated.md.
  static constexpr size_t kMostScripts = 32;

  template <typename Build>
  std::shared_ptr<const Value> get(const Key& key, Build build) {
    auto found = std::ranges::find(entries_, key, &Entry::first);
    if (found == entries_.end()) {
      Entry made(key, std::make_shared<const Value>(build()));
      if (entries_.size() == kMostScripts) entries_.pop_back();
      found = entries_.insert(entries_.end(), std::move(made));
    }
    std::rotate(entries_.begin(), found, found + 1);
    return entries_.front().second;
  }

 private:
  using Entry = std::pair<Key, std::shared_ptr<const Value>>;

  std::vector<Entry> entries_;  // The latest first.
};

}  // namespace lc::script
