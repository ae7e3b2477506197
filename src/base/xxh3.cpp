// Built once for each instruction set, since xxHash chooses its vectors when it is compiled. It
// includes nothing of C++'s, whose inline functions the linker might take from the widest build.

#if defined(__GNUC__) && !defined(__clang__)
// GCC 12 warns of its own AVX-512 intrinsics (its bug 105593).
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#pragma GCC diagnostic ignored "-Wuninitialized"
#endif

// A payload that is sent was mostly written by another core, and has far to come.
#define XXH_PREFETCH_DIST 4096
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace lc {

uint64_t LC_XXH3_NAME(const void* data, size_t bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(data, bytes, seed);
}

}  // namespace lc
