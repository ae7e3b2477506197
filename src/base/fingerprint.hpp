#pragma once

// For identities, and for checks that ranks agree. Two different lists of words have one
// fingerprint only by luck, at odds of 2^-64, even if some of the words are fingerprints
// themselves. That does not hold for `mix`: mix(a, mix(b)) is mix(b, mix(a)).

#include <array>
#include <concepts>
#include <cstdint>
#include <span>

namespace lc {

uint64_t fingerprint_of_bytes(std::span<const std::byte> bytes);

uint64_t fingerprint_of(std::integral auto... words) {
  const std::array list{static_cast<uint64_t>(words)...};
  return fingerprint_of_bytes(std::as_bytes(std::span(list)));
}

}  // namespace lc
