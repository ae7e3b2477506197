#pragma once

#include <algorithm>
#include <initializer_list>

#include "base/hash.hpp"
#include "base/types.hpp"

namespace lc::faultsim {

// The same numbers from a seed on every platform, which the standard distributions do not promise.
class Dice {
 public:
  explicit Dice(uint64_t seed) : seed_(mix(seed)) {}

  uint64_t between(uint64_t low, uint64_t high) {
    return low + mix(seed_++) % std::max<uint64_t>(high - low + 1, 1);
  }
  Duration between(Duration low, Duration high) {
    return Duration(between(low.count(), high.count()));
  }
  Duration up_to(Duration high) { return between(Duration(0), high); }
  uint32_t below(uint64_t count) { return between(0, count - 1); }
  bool percent(uint32_t chance) { return below(100) < chance; }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  uint64_t seed_;
};

}  // namespace lc::faultsim
