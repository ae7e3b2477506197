#pragma once

// A lossless form of doubles that is about an eighth shorter, for links much slower than a core.
//
// The mantissas of measured values are noise, but their exponents huddle below the largest one. So
// each block starts with its *top* exponent, and an element takes seven bytes: its mantissa, its
// sign, and three bits for how far its exponent is below the top. Those that are further down say
// so, and their exponents follow the block. Only bits are moved, so any pattern comes back as it
// was.

#include <optional>
#include <span>

#include "base/types.hpp"

namespace lc::sum {

// The bytes written, or nothing if the gain is not worth unpacking. `out` is as long as `doubles`.
std::optional<size_t> pack(ByteView doubles, std::span<std::byte> out);

// Whether `packed`, which may be anything, was just what it takes to fill `doubles`.
bool unpack(ByteView packed, std::span<std::byte> doubles);

}  // namespace lc::sum
