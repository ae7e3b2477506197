#pragma once

// Authenticated encryption by libsodium, with full tags.

#include <memory>

#include "net/auth.hpp"

namespace lc::net {

// The later ones are quicker, but need AES instructions. The last also needs libsodium 1.0.19.
enum class Cipher : uint8_t { kChaCha20Poly1305, kAes256Gcm, kAegis256 };

// That this process can use.
Cipher quickest_cipher();

// No nonce may serve two texts under one key.
class CipherKey {
 public:
  static constexpr size_t kNonceBytes = 12;
  static constexpr size_t kMostTagBytes = 32;

  CipherKey(Cipher cipher, const JobKey& key);

  size_t tag_bytes() const { return cipher_ == Cipher::kAegis256 ? kMostTagBytes : sizeof(Mac); }
  // Nonces and tags are given by their first byte. `sealed` is as long as `plain`.
  void encrypt(const std::byte* nonce, ByteView plain, std::byte* sealed, std::byte* tag) const;
  // If the tag is wrong, `plain` holds nothing of use.
  bool decrypt(const std::byte* nonce, ByteView sealed, const std::byte* tag,
               std::byte* plain) const;

 private:
  struct Expanded;

  template <typename Use>
  int with_functions(const std::byte* nonce, Use use) const;

  Cipher cipher_;
  JobKey key_;
  std::shared_ptr<const Expanded> expanded_;  // For AES-GCM.
};

}  // namespace lc::net
