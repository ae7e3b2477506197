#pragma once

#include "sum/accumulator.hpp"
#include "sum/reduction.hpp"

namespace lc::sum {

// What may be dropped from a partial, and what a sum is divided by before it is rounded.
struct Rounding {
  Truncation truncation;
  uint32_t divisor;
};

// Sums operands whose elements are of type T, one block after another. The integers of the
// Accumulator know nothing of infinities, NaNs or the sign of zero; those are kept here as masks,
// which are worked out only for blocks that show some trace of them.
//
// Zeros come in long runs. Of the terms that are known to be all +0 only one is kept, for the sake
// of the sign, and after a block of zeros the next one's raw terms are first checked for being
// such.
template <typename T>
class BlockSum {
 public:
  BlockSum(size_t count, std::span<const Operand> operands, Rounding rounding,
           std::pmr::memory_resource* memory);

  // Sums the next block. False if an operand is malformed. `rounded` is null, or what
  // write_rounded() will be given.
  bool sum_next(size_t elements_left, std::byte* rounded);
  bool operands_are_used_up() const;

  // One of these follows each sum_next(), and returns the bytes written, if they fit, or zero if
  // the rounding is in doubt.
  size_t write_rounded(std::byte* out);
  std::optional<size_t> write_sections(std::span<std::byte> out);

 private:
  // The rest of an operand.
  struct Source {
    enum Encoding : uint8_t { kPlain, kPacked, kSections };
    Encoding encoding;
    ByteView bytes;
    std::byte* unpacked = nullptr;  // Room for a block.
  };

  bool gather_terms(size_t ahead_bytes);
  bool gather_sections(ByteView& in);
  bool raws_are_zeros(size_t ahead_bytes) const;
  void pad_raws_to_whole_rows();
  void find_infinities(bool in_raws);
  ElementMask minus_zeros() const;
  bool round_if_certain(std::byte* out);
  double truncate(Extent& extent) const;
  size_t verbatim_bytes() const;
  void write_verbatim(std::byte* out) const;

  const Kernels& kernels_;
  const RawKernels& raw_kernels_;
  Truncation truncation_;
  Accumulator accumulator_;
  std::pmr::vector<Source> unread_;

  // The current block.
  size_t count_ = 0;
  double slack_ = 0;        // Of all its terms.
  bool all_zeros_ = false;  // Every term is +0 throughout, and nothing has been summed.
  bool expect_zeros_ = true;
  std::pmr::vector<const std::byte*> raws_;  // Of raw operands and of verbatim sections.
  std::pmr::vector<Section> sections_;       // The packed ones.
  ElementMask plus_infinities_;              // A NaN is in both.
  ElementMask minus_infinities_;
};

}  // namespace lc::sum
