#pragma once

// Exact partial sums in a form that MPI can reduce.
//
// A partial has a variable size, and MPI's elements have not. So each block of the vector gets a
// *slot*: a header, and room for the largest partial that the block can become. That is up to 270
// bytes a number if nothing is known of the data, and 10 to 14 for ordinary data of a known range.

#include "base/types.hpp"
#include "latecomer/latecomer.h"

namespace lc::mpi {

// The biased exponents of some numbers that are finite and not zero. Those of several vectors
// together are the maximum of each field.
struct Exponents {
  int negated_least = -(1 << 16);
  int greatest = 0;
};

Exponents exponents_of(lc_type type, ByteView numbers);

// How a vector lies in slots.
class SlotLayout {
 public:
  virtual ~SlotLayout() = default;

  virtual uint64_t size() const = 0;
  virtual size_t bytes_each() const = 0;

  // Puts a block of the whole vector `in` into its slot.
  virtual void fill(uint64_t index, const std::byte* in, std::byte* slot) const = 0;
  // `out` stands for the result's bytes from `offset` on, and gets those that are in this slot.
  // False if the slot is spoilt.
  virtual bool round(uint64_t index, const std::byte* slot, uint64_t offset,
                     std::span<std::byte> out) const = 0;
};

class Slots : public SlotLayout {
 public:
  // For the sum of `ranks` vectors of `count` numbers, which may be any...
  Slots(lc_type type, uint64_t count, int ranks);
  // ...or have only these exponents.
  Slots(lc_type type, uint64_t count, int ranks, Exponents exponents);

  uint64_t size() const override;
  size_t bytes_each() const override { return bytes_each_; }
  void fill(uint64_t index, const std::byte* in, std::byte* slot) const override;
  // Spoils `sum` if `term` is not a slot for the same block of a like vector.
  static void add(ByteView term, std::span<std::byte> sum);
  bool round(uint64_t index, const std::byte* slot, uint64_t offset,
             std::span<std::byte> out) const override;

 private:
  uint32_t seal_of(uint64_t index) const;

  lc_type type_;
  uint64_t count_;
  size_t bytes_each_;
};

}  // namespace lc::mpi
