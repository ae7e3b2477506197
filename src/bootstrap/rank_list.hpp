#pragma once

#include <string>
#include <string_view>

#include "base/types.hpp"

namespace lc::bootstrap {

// "rank 3", or "ranks 1, 4-7" if `noun` is "rank". `numbers` ascend. A long list is cut short.
std::string name_all(std::string_view noun, std::span<const uint32_t> numbers);

// The same, for the numbers below `count` that satisfy `chosen`.
template <typename Predicate>
std::string name_those(std::string_view noun, uint32_t count, Predicate chosen) {
  std::vector<uint32_t> numbers;
  for (uint32_t number = 0; number < count; ++number) {
    if (chosen(number)) numbers.push_back(number);
  }
  return name_all(noun, numbers);
}

}  // namespace lc::bootstrap
