#pragma once

#include <array>
#include <bit>

#include "base/types.hpp"

namespace lc::protocol {

// How far a plan departs from the Tuning that a job starts with.
struct Shape {
  int8_t piece_doublings = 0;
  int8_t row_halvings = 0;

  auto operator<=>(const Shape&) const = default;
};

// Operations whose sizes round up to the same power of two share a Shape.
inline constexpr size_t kSizeClasses = 24;
constexpr size_t size_class(uint64_t bytes) {
  return std::min<size_t>(std::bit_width(bytes - 1), kSizeClasses - 1);
}

using Shapes = std::array<Shape, kSizeClasses>;

}  // namespace lc::protocol
