#include "base/fingerprint.hpp"

#include <sodium.h>

namespace lc {

uint64_t fingerprint_of_bytes(std::span<const std::byte> bytes) {
  static constexpr std::array<unsigned char, crypto_shorthash_siphash24_KEYBYTES> kNoSecret{};
  uint64_t fingerprint = 0;
  static_assert(sizeof fingerprint == crypto_shorthash_siphash24_BYTES);
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&fingerprint),
                             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                             kNoSecret.data());
  return fingerprint;
}

}  // namespace lc
