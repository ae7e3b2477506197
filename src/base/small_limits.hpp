#pragma once

// The pause test (tests/pauses) builds the library with small limits, so that slots and blocks are
// reused soon, and short vectors take the paths of long ones.

#include <cstdint>

namespace lc {

#ifdef LATECOMER_SMALL_LIMITS
inline constexpr bool kSmallLimits = true;
#else
inline constexpr bool kSmallLimits = false;
#endif

// For a length of vector beyond which the library works in another way.
constexpr uint64_t scaled(uint64_t bytes) { return kSmallLimits ? bytes / 128 : bytes; }

}  // namespace lc
