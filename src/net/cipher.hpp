#pragma once

// Authenticated encryption by libsodium, with a tag of 128 bits.

#include <memory>

#include "net/auth.hpp"

namespace lc::net {

// The later ones are quicker, but need more of a processor.
enum class Cipher : uint8_t { kChaCha20Poly1305, kAes256Gcm };

// That this process can use.
Cipher quickest_cipher();

// Nonces and tags are given by their first byte. No nonce may serve two texts under one key.
class CipherKey {
 public:
  static constexpr size_t kNonceBytes = 12;

  CipherKey(Cipher cipher, const JobKey& key);

  // `sealed` is as long as `plain`.
  void encrypt(const std::byte* nonce, ByteView plain, std::byte* sealed, std::byte* tag) const;
  // If the tag is wrong, `plain` holds nothing of use.
  bool decrypt(const std::byte* nonce, ByteView sealed, const std::byte* tag,
               std::byte* plain) const;

 private:
  struct Expanded;

  JobKey key_;
  std::shared_ptr<const Expanded> aes_;  // Null for ChaCha20.
};

}  // namespace lc::net
