#pragma once

// The vector kernels of the exact sums. Each works on whole rows of one block, and needs the
// default floating-point environment.

#include <span>

#include "sum/block.hpp"
#include "sum/section.hpp"

namespace lc::sum {

// The kernels pass between doubles and integers by way of 1.5 * 2^(unit + 52), whose last bit is
// worth 2^unit. That works for integers of up to 51 bits, and while the constant is finite.
inline constexpr int kTopLimbBits = 51;
inline constexpr int kHighestVectorUnit = kHighestBit<double> - 54;

// The same block of several raw vectors.
struct RawBlocks {
  std::span<const std::byte* const> each;
  bool mask_non_finite;  // Read infinities and NaNs as zeros, at a small cost.
};

enum class Special : uint8_t { kPlusInfinityOrNan, kMinusInfinityOrNan, kMinusZero };

// The kernels that depend on the type of the elements.
struct RawKernels {
  int digits;  // Of the significand.
  int highest_bit;
  ElementMask (*find)(const std::byte* block, size_t rows, Special special);
  // Adds the blocks to the limbs or, if `overwrite`, to zero. Returns their range, which reaches
  // above kHighestBit of the type if one is not finite. Unless the limbs cover it, they now hold
  // nonsense.
  BitRange (*split)(RawBlocks blocks, const Limbs& limbs, bool overwrite);
  // Writes the elements nearest to the integers over `divisor`, which is 1 for doubles, and may
  // ruin the limbs. True if any integer is zero.
  bool (*round)(const Limbs& limbs, uint32_t divisor, std::byte* out);
};

// The bits that a block's integers really need, counted from the lowest bit of limb 0.
struct Extent {
  int shift = 0;
  int width = 0;  // With the sign, or 0 if all are zero.
  bool has_zeros = true;
};

// Up to kStreams terms of a whole block of doubles, for two limbs: see one_pass_kernels-inl.hpp.
struct OnePass {
  std::span<const std::byte* const> raws;
  std::span<const Section* const> sections;  // The limbs cover them, and it `takes` them.
  bool adds_to_limbs;                        // Otherwise to zero.
  std::byte* rounded;                        // If null, the sums are left in the limbs, normalised.

  static bool takes(const SectionHeader& header) {
    return !header.has(SectionHeader::kSparse) &&
           header.width > kWordBits - PlaneLayout::kGranuleBits &&
           header.width <= kWordBits + kWordBits / 2;
  }

  struct Outcome {
    BitRange raws;  // As from RawKernels::split. Unless the limbs cover it, the sums are nonsense.
    Extent extent;  // Of rounded sums, only whether there are zeros.
  };
};

struct Kernels {
  RawKernels float64;
  RawKernels float32;
  RawKernels float16;
  RawKernels bfloat16;
  // Adds the integers of planes whose rows are kRowBytes long, shifted left by `shift` bits.
  void (*unpack)(const std::byte* planes, int width, int shift, const Limbs& limbs);
  // Carries, so that every limb but the top one is a digit. The two kernels below need that.
  Extent (*normalise)(const Limbs& limbs);
  ElementMask (*find_non_zeros)(const Limbs& limbs);
  void (*pack)(const Limbs& limbs, int width, int shift, std::byte* planes);

  OnePass::Outcome (*sum_in_one_pass)(const OnePass& pass, const Limbs& limbs);

  // For whole blocks, of any type.
  bool (*all_bits_clear)(std::span<const std::byte* const> blocks, size_t bytes,
                         size_t ahead_bytes);

  // `doubles` is a whole block, with zeros after the first `count`. Returns the bytes written.
  size_t (*pack_block)(const std::byte* doubles, size_t count, size_t ahead_bytes, std::byte* out);
  // Takes a block from the front of `in`. False if it is malformed.
  bool (*unpack_block)(ByteView& in, size_t count, size_t ahead_bytes, std::byte* doubles);

  template <typename T>
  const RawKernels& of() const {
    if constexpr (sizeof(T) == sizeof(Float16))
      return std::is_same_v<T, Float16> ? float16 : bfloat16;
    return sizeof(T) == sizeof(double) ? float64 : float32;
  }
};

// The best that this processor can run.
const Kernels& dispatched_kernels();

}  // namespace lc::sum
