#pragma once

// Exact sums are made one *block* of elements at a time. Within a block all numbers are multiples
// of one power of two, so they can be added as integers. Such an integer is held in *limbs*: limb j
// counts units of 2^(base + 48 j). A limb has 64 bits, so that thousands of 48-bit digits can be
// added to it before any carry has to move. Kernels work on whole *rows* of eight elements.

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>

#include "sum/float16.hpp"

namespace lc::sum {

// Part of the wire format. journal/wire-format.md compares other sizes.
inline constexpr size_t kBlockElements = 256;
inline constexpr size_t kRowElements = 8;
inline constexpr size_t kRowBytes = kRowElements * sizeof(uint64_t);
inline constexpr int kWordBits = 64;
inline constexpr int kDigitBits = 48;
inline constexpr uint64_t kDigitMask = (uint64_t{1} << kDigitBits) - 1;
// A term adds at most three digits to a limb, so this many keep it well within 63 bits.
inline constexpr size_t kTermsBetweenCarries = 2048;
// A processor follows only so many streams of memory well, so raw operands are read in groups.
inline constexpr size_t kStreams = 8;

// How far ahead to prefetch each of `operands` that are read side by side. A core has only so many
// misses in flight, and prefetches beyond those hold up the loads that are needed now.
constexpr size_t prefetch_bytes(size_t operands) {
  constexpr size_t kBytesInFlight = 2048;
  return kBytesInFlight / std::bit_ceil(std::min(operands, kStreams));
}

constexpr size_t rows_of(size_t elements) { return (elements + kRowElements - 1) / kRowElements; }

// Every finite T is a multiple of 2^kLowestBit<T>, and smaller than 2^kHighestBit<T>.
template <typename T>
inline constexpr int kHighestBit = std::numeric_limits<T>::max_exponent;
template <typename T>
inline constexpr int kLowestBit =
    std::numeric_limits<T>::min_exponent - std::numeric_limits<T>::digits;

// Says of some numbers that they are multiples of 2^low, and at most 2^high in magnitude. It is
// empty if they are all zero.
struct BitRange {
  int low = std::numeric_limits<int>::max();
  int high = std::numeric_limits<int>::min();

  bool empty() const { return low > high; }
  void include(BitRange other) {
    low = std::min(low, other.low);
    high = std::max(high, other.high);
  }
};

// In two's complement, but unsigned so that garbage from the wire may overflow it.
struct alignas(kRowBytes) Limb {
  Limb() {}  // NOLINT(modernize-use-equals-default): that would make containers zero it.
  uint64_t of[kBlockElements];
};

// A block's integers, as the kernels see them.
struct Limbs {
  Limb* at;
  int count;
  int base;
  size_t rows;
  // Kernels prefetch this far beyond what they read. The passes over a block take turns,
  // so the processor's own prefetcher would leave memory idle during most of them.
  size_t ahead_bytes = 0;

  int top() const { return count - 1; }
  int unit(int limb) const { return base + kDigitBits * limb; }
};

// One bit for each element of a block.
struct ElementMask {
  std::array<uint64_t, kBlockElements / kWordBits> words{};

  static ElementMask first(size_t count) {
    ElementMask mask;
    for (uint64_t& word : mask.words) {
      word = count >= kWordBits ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
      count -= std::min<size_t>(count, kWordBits);
    }
    return mask;
  }

  bool any() const {
    return std::ranges::any_of(words, [](uint64_t word) { return word != 0; });
  }
  size_t count() const {
    size_t total = 0;
    for (const uint64_t word : words) total += std::popcount(word);
    return total;
  }
  bool test(size_t element) const {
    return (words[element / kWordBits] >> element % kWordBits & 1) != 0;
  }

  // Visits the elements whose bits are set, in ascending order.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (size_t w = 0; w < words.size(); ++w) {
      for (uint64_t rest = words[w]; rest != 0; rest &= rest - 1) {
        visit(w * kWordBits + std::countr_zero(rest));
      }
    }
  }

  ElementMask& operator&=(const ElementMask& other) {
    for (size_t w = 0; w < words.size(); ++w) words[w] &= other.words[w];
    return *this;
  }
  ElementMask& operator|=(const ElementMask& other) {
    for (size_t w = 0; w < words.size(); ++w) words[w] |= other.words[w];
    return *this;
  }
};

}  // namespace lc::sum
