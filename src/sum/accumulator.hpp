#pragma once

#include <memory_resource>
#include <vector>

#include "sum/kernels.hpp"

namespace lc::sum {

// The exact sums of the finite parts of one block's terms, in as few limbs as their bits need.
//
// A packed section's header says which bits it has. Raw elements do not, and a pass to find out
// would leave memory idle during the pass that adds them. So the accumulator guesses that they are
// like the previous block's, and adds them again, from cache, if they were not.
class Accumulator {
 public:
  // Sums are divided by `divisor` as they are rounded.
  Accumulator(const Kernels& kernels, const RawKernels& raw_kernels, uint32_t divisor,
              std::pmr::memory_resource* memory);

  void prefetch_ahead(size_t bytes) { limbs_.ahead_bytes = bytes; }

  // Makes the sums of `rows` rows of the terms. False if a raw element was left out, not being
  // finite.
  bool sum(std::span<const std::byte* const> raws, std::span<const Section> sections, size_t rows);

  // In place of that, for a whole block of doubles. False if they do not suit one pass, which is
  // mostly known beforehand. The caller may name the `out` with which it will call round().
  bool sum_in_one_pass(std::span<const std::byte* const> raws, std::span<const Section> sections,
                       std::byte* out);

  bool raws_were_zeros() const { return raws_were_zeros_; }

  // Then either: writes whole rows of rounded sums. True if any may be zero.
  bool round(std::byte* out);
  // Or: writes what the sums round to as they are, and with at least `slack` added to each. False
  // if the slack is about as large as the terms.
  bool round_both_ends(double slack, std::byte* least, std::byte* greatest);

  // Or, in this order: measures the sums, perhaps drops the zeros, and packs what is left.
  Extent normalise() { return extent_ ? *extent_ : kernels_.normalise(limbs_); }
  ElementMask non_zeros() const { return kernels_.find_non_zeros(limbs_); }
  void keep_only(const ElementMask& mask);
  void pack(PlaneLayout layout, int shift, std::byte* planes);

  int base() const { return limbs_.base; }
  const Limbs& limbs() const { return limbs_; }

 private:
  bool near_overflow() const { return limbs_.unit(limbs_.top()) > kHighestVectorUnit; }
  void begin(size_t terms, size_t rows);
  BitRange pass_over(OnePass all);
  void cover(BitRange range);
  bool covers(BitRange range) const;
  BitRange split(RawBlocks raws);
  void add(const Section& section);
  void add_sparse(const Section& section, const std::byte* planes);
  Limbs limbs_for_planes(PlaneLayout layout) const;
  std::byte* whole_rows_for(PlaneLayout layout);

  const Kernels& kernels_;
  const RawKernels& raw_kernels_;
  uint32_t divisor_;
  Limbs limbs_{};
  int growth_bits_ = 0;  // How far the sums may outgrow the terms.
  BitRange guess_;
  bool raws_were_zeros_ = false;
  bool raws_were_finite_ = true;
  std::optional<Extent> extent_;            // If the sums were measured as they were made...
  bool rounded_ = false;                    // ...or rounded.
  std::pmr::vector<const Section*> taken_;  // By the one pass.
  std::pmr::vector<Limb> storage_;
  std::pmr::vector<Limb> sparse_storage_;   // A sparse section's integers, before they are spread.
  std::pmr::vector<std::byte> whole_rows_;  // Planes whose rows are short on the wire.
};

}  // namespace lc::sum
