#pragma once

// A lossless form of doubles that leaves out zeros, and an eighth of the bytes of the rest. It is a
// series of blocks (packed_block.hpp), and is used only if it is shorter than the doubles. So
// whoever knows how many there are can tell it from them by its size.

#include <optional>
#include <span>

#include "base/types.hpp"

namespace lc::sum {

// The bytes written, or nothing if the gain is not worth unpacking. `out` is as long as `doubles`.
std::optional<size_t> pack(ByteView doubles, std::span<std::byte> out);

// Whether `packed`, which may be anything, was just what it takes to fill `doubles`.
bool unpack(ByteView packed, std::span<std::byte> doubles);

// By a few samples.
bool seem_mostly_zeros(ByteView doubles);
inline constexpr size_t kZeroSamples = 8;
constexpr bool are_mostly_zeros(size_t zero_samples) { return 2 * zero_samples > kZeroSamples; }

}  // namespace lc::sum
