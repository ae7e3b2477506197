#pragma once

// Exact partial sums in a form that MPI can reduce.
//
// A partial has a variable size, and MPI's elements have not. So each block of the vector gets a
// *slot*: a seal, and a *body* with room for the largest partial that the block can become. The
// seal stands for the vector's type and count and the block's number, which MPI does not compare.
// Slots with different seals add up to a *spoilt* one.

#include <algorithm>

#include "base/types.hpp"

namespace lc::mpi {

struct FloatFormat {
  int bytes;
  int exponent_bits;
  int fraction_bits;
  bool stores_leading_bit = false;

  int infinite_exponent() const { return (1 << exponent_bits) - 1; }
  int exponent_shift() const { return fraction_bits + (stores_leading_bit ? 1 : 0); }
};

inline constexpr FloatFormat kHalf{2, 5, 10};
inline constexpr FloatFormat kBfloat{2, 8, 7};
inline constexpr FloatFormat kSingle{4, 8, 23};
inline constexpr FloatFormat kDouble{8, 11, 52};
inline constexpr FloatFormat kExtended{16, 15, 63, true};  // Of the x87.
inline constexpr FloatFormat kQuadruple{16, 15, 112};

// The biased exponents of some numbers that are finite and not zero. Those of several vectors
// together are the maximum of each field.
struct Exponents {
  int negated_least = -(1 << 16);
  int greatest = 0;

  int spread() const { return std::max(greatest + negated_least, 0); }
};

Exponents exponents_of(FloatFormat format, ByteView numbers);

// How a vector lies in slots.
class SlotLayout {
 public:
  virtual ~SlotLayout() = default;

  uint64_t size() const { return ceil_div(count_ * format_.bytes, block_bytes_); }
  size_t bytes_each() const { return sizeof(Seal) + body_bytes_; }

  // Puts a block of the whole vector `in` into its slot.
  void fill(uint64_t index, const std::byte* in, std::byte* slot) const;
  // `out` stands for the result's bytes from `offset` on, and gets those that are in this slot.
  // False if the slot is spoilt.
  bool round(uint64_t index, const std::byte* slot, uint64_t offset,
             std::span<std::byte> out) const;

 protected:
  // As round_body, false if a body is malformed or too small.
  using AddBodies = bool (*)(ByteView term, std::span<std::byte> sum);

  SlotLayout(FloatFormat format, uint64_t count, uint64_t block_count, size_t body_bytes)
      : format_(format),
        count_(count),
        block_bytes_(block_count * format.bytes),
        body_bytes_(body_bytes) {}

  FloatFormat format() const { return format_; }
  static void add_by(AddBodies add_bodies, ByteView term, std::span<std::byte> sum);

 private:
  using Seal = uint64_t;  // Zero in a spoilt slot.

  virtual void fill_body(ByteView block, std::byte* body) const = 0;
  virtual bool round_body(ByteView body, std::span<std::byte> block) const = 0;
  Seal seal_of(uint64_t index) const;

  FloatFormat format_;
  uint64_t count_;
  uint64_t block_bytes_;
  size_t body_bytes_;
};

}  // namespace lc::mpi
