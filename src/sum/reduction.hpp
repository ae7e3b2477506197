#pragma once

// Reductions whose result does not depend on how their inputs were grouped or ordered.
//
// A *raw* vector is an array of the user's elements. A *partial* stands for several raw vectors
// reduced without any rounding, and is also what travels between nodes. For floating-point sums it
// is an encoding of variable size; for every other reduction it is itself a raw vector. A raw
// operand of doubles that is shorter than its elements is *packed* (packing.hpp).

#include <optional>
#include <span>
#include <string_view>

#include "base/types.hpp"
#include "latecomer/latecomer.h"

namespace lc::sum {

// An exact sum of data of a wide range can be had in fewer bytes, if the caller is able to start
// again without that. Its partials are then *truncated*, and carry a bound on what they lack.
// Rounding either shows that this makes no difference to any element, or ends *in doubt*.
enum class Truncation : uint8_t {
  kNever,     // A truncated operand is malformed.
  kAccepted,  // The output is truncated only if an operand is.
  kWanted,
};

struct Reduction {
  lc_type type = LC_FLOAT64;
  lc_op op = LC_SUM;
  bool exact = true;  // The baselines clear this: plain additions, in the order of the operands.
  Truncation truncation = Truncation::kNever;
  uint32_t ranks = 0;  // Of the whole reduction. Only the raw output of an average needs it.
};

enum class Form : uint8_t { kRaw, kPartial };

// No alignment is assumed. `bytes` has neither more nor less than the operand.
struct Operand {
  Form form;
  ByteView bytes;
};

// 0 for an unknown type.
size_t element_bytes(lc_type type);
// Whether both are known, and `op` is defined on `type`.
bool is_defined(lc_type type, lc_op op);
// Whether it is a floating-point sum or average, whose partials are encoded if it is exact.
bool adds_floats(lc_type type, lc_op op);
// Whether it can do without `exact`. Averages and sums of 16-bit floats cannot.
bool has_plain_form(lc_type type, lc_op op);
std::string_view name_of(lc_type type);
std::string_view name_of(lc_op op);
// The kernels chosen for this processor: "AVX-512", "AVX2", "portable", and so on.
std::string_view kernel_set();

// The most that a partial of `count` elements can take if it stands for `ranks` raw vectors. That
// is never more than those vectors, with four bytes for every 256 elements of each, nor much more
// than 270 bytes an element. Ordinary data takes 8 to 11.
size_t partial_capacity_bytes(Reduction reduction, size_t count, uint64_t ranks);

// Reduces one or more operands of `count` elements, in one pass, into `out`, which overlaps none
// of them. A raw output is the final result, rounded once. Returns the bytes written, or nothing
// if an operand is malformed or `out` is too small. It returns zero if the result is in doubt.
//
// Uses up to 48 KiB of stack, and the heap only for very many operands or a vast range of
// magnitudes. Ignores the caller's floating-point environment and leaves it unchanged. Stays inside
// its buffers even if an operand changes meanwhile, as a failed rank's may.
std::optional<size_t> combine(Reduction reduction, size_t count, std::span<const Operand> operands,
                              Form out_form, std::span<std::byte> out);

bool is_packed(Reduction reduction, size_t count, const Operand& operand);

// A reduction may be made in parts of multiples of so many elements, and their outputs joined.
inline constexpr size_t kSplitElements = 256;
// Cuts such a part off an operand that is not packed. If that is malformed, so is the part.
Operand take_front(Reduction reduction, size_t count, Operand& operand);

}  // namespace lc::sum
