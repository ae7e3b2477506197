#pragma once

// Proof that a message comes from a holder of a key, by keyed BLAKE2b from libsodium.
//
// A `purpose` names the kind of message, so that a proof made for one is worthless for another.
// The `parts` are concatenated, so all but the last must have a size that the purpose fixes.

#include <initializer_list>
#include <string_view>

#include "base/wire.hpp"
#include "net/endpoint.hpp"

namespace lc::net {

using Nonce = std::array<std::byte, 16>;
using Mac = std::array<std::byte, 16>;
using Parts = std::initializer_list<ByteView>;

template <WireField T>
ByteView bytes_of(const T& field) {
  return std::as_bytes(std::span(&field, 1));
}

Nonce random_nonce();
JobKey random_key();

// One fast hash: it adds nothing to the strength of a guessable secret.
JobKey key_from_secret(std::string_view secret);
// A key that reveals nothing of `key`, nor of those derived for other purposes or parts.
JobKey derive_key(const JobKey& key, std::string_view purpose, Parts parts = {});

Mac compute_mac(const JobKey& key, std::string_view purpose, Parts parts);
// For what is sealed in every hop: SipHash-2-4, which takes a fifth of the time for short packets.
// Its key is derived for one purpose.
Mac compute_quick_mac(const JobKey& derived_key, ByteView bytes);
// Takes the same time wherever the two differ.
bool same_mac(const Mac& a, const Mac& b);

}  // namespace lc::net
