#pragma once

#include "sum/block.hpp"
#include "sum/unaligned.hpp"

namespace lc::sum {

// The elements of a mask, in ascending order. Walking its bits would mispredict in every word, so
// they are looked up a row at a time.
class ElementList {
 public:
  explicit ElementList(const ElementMask& mask) {
    constexpr uint64_t kNextRow = kRowElements * 0x0101'0101'0101'0101;
    const auto* const rows = reinterpret_cast<const uint8_t*>(mask.words.data());
    size_t count = 0;
    uint64_t firsts = 0;
#pragma GCC unroll 8
    for (size_t row = 0; row < rows_of(kBlockElements); ++row, firsts += kNextRow) {
      const uint8_t bits = rows[row];
      store(kRows.columns[bits] + firsts, &elements_[count]);
      count += kRows.counts[bits];
    }
    count_ = count;
  }

  size_t size() const { return count_; }
  size_t operator[](size_t k) const { return std::to_integer<size_t>(elements_[k]); }

 private:
  static_assert(kBlockElements <= 256 && kRowElements == 8);

  // For each mask of a row.
  static constexpr struct Rows {
    uint64_t columns[256];  // A byte for each bit that is set.
    uint8_t counts[256];
  } kRows = [] {
    Rows rows{};
    for (size_t bits = 0; bits < 256; ++bits) {
      for (uint64_t column = 0; column < kRowElements; ++column) {
        if ((bits >> column & 1) != 0) rows.columns[bits] |= column << 8 * rows.counts[bits]++;
      }
    }
    return rows;
  }();

  std::byte elements_[kBlockElements];
  size_t count_;
};

}  // namespace lc::sum
