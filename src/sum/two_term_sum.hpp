#pragma once

// A short cut for a few elements, where setting up a block costs more than summing. Each sum is
// kept as two floats: the rounded sum, and the sum of the rounding errors. That is exact unless
// adding up the errors rounds too, which is checked; the caller then takes the general path. A
// partial is one or two verbatim sections.

#include <algorithm>
#include <cmath>

#include "sum/reduction.hpp"
#include "sum/section.hpp"

namespace lc::sum {

template <typename T, size_t kCount>
class TwoTermSum {
 public:
  TwoTermSum() { std::ranges::fill(high_, -T{0}); }

  // False unless the operands are well formed and plain or verbatim, and two terms hold their sums.
  bool add(std::span<const Operand> operands) {
    for (const Operand& operand : operands) {
      if (operand.form == Form::kRaw) {
        if (operand.bytes.size() != sizeof(Terms)) return false;
        add(operand.bytes.data());
      } else if (!add_sections(operand.bytes)) {
        return false;
      }
    }
    // An infinity or an overflow has left a NaN here.
    return std::ranges::all_of(lost_, [](T lost) { return lost == 0; });
  }

  std::optional<size_t> write(Form form, std::span<std::byte> out) {
    const bool two_terms = std::ranges::any_of(low_, [](T low) { return low != 0; });
    // It is -0 that leaves the sign of a zero alone.
    for (T& low : low_) low = low == 0 ? -T{0} : low;
    if (form == Form::kRaw) {
      for (size_t i = 0; i < kCount; ++i) store(high_[i] + low_[i], out.data(), i);
      return sizeof(Terms);
    }
    const size_t bytes = two_terms ? 2 * kSectionBytes : kSectionBytes;
    if (out.size() < bytes) return std::nullopt;
    write_section(high_, two_terms, out.data());
    if (two_terms) write_section(low_, false, out.data() + kSectionBytes);
    return bytes;
  }

 private:
  // Not a std::array, which GCC would keep in an integer register.
  using Terms = T[kCount];
  static constexpr size_t kSectionBytes = SectionHeader::kBytes + sizeof(Terms);

  // Knuth's TwoSum: adds `term` to `sum`, and returns the rounding error.
  static T add_with_error(T& sum, T term) {
    const T before = sum;
    sum += term;
    const T term_added = sum - before;
    return (before - (sum - term_added)) + (term - term_added);
  }

  void add(const std::byte* raw) {
    for (size_t i = 0; i < kCount; ++i) {
      const T error = add_with_error(high_[i], load<T>(raw, i));
      lost_[i] += std::abs(add_with_error(low_[i], error));
    }
  }

  bool add_sections(ByteView in) {
    Section section;
    do {
      if (!read_section<T>(in, kCount, section)) return false;
      if (!section.header.has(SectionHeader::kVerbatim)) return false;
      add(section.body.data());
    } while (section.header.has(SectionHeader::kMore));
    return in.empty();
  }

  static void write_section(const Terms& terms, bool more, std::byte* out) {
    SectionHeader header{SectionHeader::kVerbatim};
    header.set(SectionHeader::kMore, more);
    header.write(out);
    for (size_t i = 0; i < kCount; ++i) store(terms[i], out + SectionHeader::kBytes, i);
  }

  Terms high_;
  Terms low_{};
  Terms lost_{};
};

}  // namespace lc::sum
