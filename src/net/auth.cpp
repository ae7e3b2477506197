#include "net/auth.hpp"

#include <sodium.h>

#include "base/check.hpp"

namespace lc::net {
namespace {

// Among other things this chooses the vector instructions for BLAKE2b.
void ensure_sodium() {
  static const bool ready = sodium_init() >= 0;
  LC_CHECK(ready);
}

template <typename Array>
Array random_array() {
  ensure_sodium();
  Array array;
  randombytes_buf(array.data(), array.size());
  return array;
}

// BLAKE2b hashes its output size too, so a MAC is not the prefix of a derived key.
template <typename Digest>
Digest keyed_hash(const JobKey& key, std::string_view purpose, Parts parts) {
  ensure_sodium();
  Digest digest;
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), digest.size());
  const auto absorb = [&](ByteView bytes) {
    crypto_generichash_update(&state, reinterpret_cast<const unsigned char*>(bytes.data()),
                              bytes.size());
  };
  absorb(bytes_of(static_cast<uint32_t>(purpose.size())));
  absorb(std::as_bytes(std::span(purpose)));
  for (const ByteView part : parts) absorb(part);
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(digest.data()), digest.size());
  return digest;
}

}  // namespace

Nonce random_nonce() { return random_array<Nonce>(); }

JobKey random_key() { return random_array<JobKey>(); }

JobKey key_from_secret(std::string_view secret) {
  return derive_key(JobKey{}, "secret", {std::as_bytes(std::span(secret))});
}

JobKey derive_key(const JobKey& key, std::string_view purpose, Parts parts) {
  return keyed_hash<JobKey>(key, purpose, parts);
}

Mac compute_mac(const JobKey& key, std::string_view purpose, Parts parts) {
  return keyed_hash<Mac>(key, purpose, parts);
}

Mac compute_quick_mac(const JobKey& derived_key, ByteView bytes) {
  static_assert(sizeof(Mac) == crypto_shorthash_siphashx24_BYTES &&
                sizeof(JobKey) >= crypto_shorthash_siphashx24_KEYBYTES);
  Mac mac;
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(mac.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                              derived_key.data());
  return mac;
}

bool same_mac(const Mac& a, const Mac& b) {
  return sodium_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace lc::net
