#pragma once

#include <cstddef>
#include <cstring>

namespace lc::sum {

template <typename T>
inline T load(const std::byte* array, size_t index = 0) {
  T value;
  std::memcpy(&value, array + index * sizeof(T), sizeof(T));
  return value;
}

template <typename T>
inline void store(T value, std::byte* array, size_t index = 0) {
  std::memcpy(array + index * sizeof(T), &value, sizeof(T));
}

}  // namespace lc::sum
