#include "base/checksum.hpp"

namespace lc {

// The builds of xxh3.cpp. They all give the same values.
using Xxh3 = uint64_t(const void* data, size_t bytes, uint64_t seed);
Xxh3 xxh3_baseline, xxh3_avx2, xxh3_avx512f;

namespace {

Xxh3* widest_xxh3() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return xxh3_avx512f;
  if (__builtin_cpu_supports("avx2")) return xxh3_avx2;
#endif
  return xxh3_baseline;
}

}  // namespace

Checksum checksum_of(ByteView bytes, uint64_t seed) {
  static Xxh3* const xxh3 = widest_xxh3();
  return xxh3(bytes.data(), bytes.size(), seed);
}

}  // namespace lc
