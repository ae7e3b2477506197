#pragma once

// The few elements of some blocks of doubles that are not zero, each with its place. Listing them
// takes next to nothing beyond reading the blocks, whereas summing them takes several more passes
// over all the zeros. So a node that folds very sparse inputs leaves the sum to the receiver, who
// has many such lists to share those passes.

#include <span>

#include "sum/kernels.hpp"

namespace lc::sum {

class EntryList {
 public:
  // Beyond this, a sum with a mask is shorter by enough to be worth its time.
  static constexpr size_t kMostEntries = 96;

  explicit EntryList(const Kernels& kernels) : kernels_(kernels) {}

  // Whether whole blocks of either type have only +0 or, if they are doubles, can be listed.
  bool collect(std::span<const std::byte* const> blocks, size_t element_bytes, size_t ahead_bytes);
  bool empty() const { return count_ == 0; }

  // Writes a section, and returns its bytes if they fit.
  std::optional<size_t> write(std::span<std::byte> out) const;

 private:
  bool take(std::span<const std::byte* const> group, const RowMarks& marks);

  const Kernels& kernels_;
  size_t count_ = 0;
  uint64_t values_[kMostEntries + kRowElements];
  uint8_t places_[kMostEntries + kRowElements];
};

}  // namespace lc::sum
