#include "net/cipher.hpp"

#include <sodium.h>

#include "base/check.hpp"

namespace lc::net {
namespace {

static_assert(sizeof(Mac) == crypto_aead_chacha20poly1305_ietf_ABYTES &&
              sizeof(JobKey) == crypto_aead_chacha20poly1305_ietf_KEYBYTES &&
              CipherKey::kNonceBytes == crypto_aead_chacha20poly1305_ietf_NPUBBYTES);
static_assert(sizeof(Mac) == crypto_aead_aes256gcm_ABYTES &&
              sizeof(JobKey) == crypto_aead_aes256gcm_KEYBYTES &&
              CipherKey::kNonceBytes == crypto_aead_aes256gcm_NPUBBYTES);

unsigned char* raw(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* raw(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

}  // namespace

Cipher quickest_cipher() {
  const bool has_aes = sodium_init() >= 0 && crypto_aead_aes256gcm_is_available() != 0;
  return has_aes ? Cipher::kAes256Gcm : Cipher::kChaCha20Poly1305;
}

struct CipherKey::Expanded {
  crypto_aead_aes256gcm_state state;
};

CipherKey::CipherKey(Cipher cipher, const JobKey& key) : key_(key) {
  if (cipher == Cipher::kChaCha20Poly1305) return;
  LC_CHECK(cipher <= quickest_cipher());
  auto expanded = std::make_shared<Expanded>();
  crypto_aead_aes256gcm_beforenm(&expanded->state, key.data());
  aes_ = std::move(expanded);
}

void CipherKey::encrypt(const std::byte* nonce, ByteView plain, std::byte* sealed,
                        std::byte* tag) const {
  const auto run = [&](auto function, const auto* key) {
    function(raw(sealed), raw(tag), nullptr, raw(plain.data()), plain.size(), nullptr, 0, nullptr,
             raw(nonce), key);
  };
  aes_ ? run(crypto_aead_aes256gcm_encrypt_detached_afternm, &aes_->state)
       : run(crypto_aead_chacha20poly1305_ietf_encrypt_detached, key_.data());
}

bool CipherKey::decrypt(const std::byte* nonce, ByteView sealed, const std::byte* tag,
                        std::byte* plain) const {
  const auto run = [&](auto function, const auto* key) {
    return function(raw(plain), nullptr, raw(sealed.data()), sealed.size(), raw(tag), nullptr, 0,
                    raw(nonce), key) == 0;
  };
  return aes_ ? run(crypto_aead_aes256gcm_decrypt_detached_afternm, &aes_->state)
              : run(crypto_aead_chacha20poly1305_ietf_decrypt_detached, key_.data());
}

}  // namespace lc::net
