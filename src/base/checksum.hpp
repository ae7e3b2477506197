#pragma once

// XXH3, with the widest vectors that the processor has. TCP's own 16 bits miss one damaged packet
// in 65,536 at best, and nothing that is damaged where a card or a tunnel computes them anew.

#include "base/types.hpp"

namespace lc {

using Checksum = uint64_t;
// For memory that is zero at first. A real checksum that has this value is only computed twice.
inline constexpr Checksum kNoChecksum = 0;

Checksum checksum_of(ByteView bytes, uint64_t seed = 0);

}  // namespace lc
