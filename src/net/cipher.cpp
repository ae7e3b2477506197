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

#ifdef crypto_aead_aegis256_ABYTES
static_assert(CipherKey::kMostTagBytes == crypto_aead_aegis256_ABYTES &&
              sizeof(JobKey) == crypto_aead_aegis256_KEYBYTES);
constexpr Cipher kLatestCipher = Cipher::kAegis256;
#else
constexpr Cipher kLatestCipher = Cipher::kAes256Gcm;
#endif

unsigned char* raw(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* raw(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

}  // namespace

Cipher quickest_cipher() {
  const bool has_aes = sodium_init() >= 0 && crypto_aead_aes256gcm_is_available() != 0;
  return has_aes ? kLatestCipher : Cipher::kChaCha20Poly1305;
}

struct CipherKey::Expanded {
  crypto_aead_aes256gcm_state state;
};

CipherKey::CipherKey(Cipher cipher, const JobKey& key) : cipher_(cipher), key_(key) {
  LC_CHECK(cipher == Cipher::kChaCha20Poly1305 || cipher <= quickest_cipher());
  if (cipher != Cipher::kAes256Gcm) return;
  auto expanded = std::make_shared<Expanded>();
  crypto_aead_aes256gcm_beforenm(&expanded->state, key.data());
  expanded_ = std::move(expanded);
}

// Calls `use(encrypt, decrypt, nonce, key)`.
template <typename Use>
int CipherKey::with_functions(const std::byte* nonce, Use use) const {
#ifdef crypto_aead_aegis256_ABYTES
  if (cipher_ == Cipher::kAegis256) {
    std::array<unsigned char, crypto_aead_aegis256_NPUBBYTES> padded{};
    std::memcpy(padded.data(), nonce, kNonceBytes);
    return use(crypto_aead_aegis256_encrypt_detached, crypto_aead_aegis256_decrypt_detached,
               padded.data(), key_.data());
  }
#endif
  if (cipher_ == Cipher::kAes256Gcm) {
    return use(crypto_aead_aes256gcm_encrypt_detached_afternm,
               crypto_aead_aes256gcm_decrypt_detached_afternm, raw(nonce), &expanded_->state);
  }
  return use(crypto_aead_chacha20poly1305_ietf_encrypt_detached,
             crypto_aead_chacha20poly1305_ietf_decrypt_detached, raw(nonce), key_.data());
}

void CipherKey::encrypt(const std::byte* nonce, ByteView plain, std::byte* sealed,
                        std::byte* tag) const {
  with_functions(nonce, [&](auto seal, auto /*unseal*/, auto* full_nonce, auto* key) {
    return seal(raw(sealed), raw(tag), nullptr, raw(plain.data()), plain.size(), nullptr, 0,
                nullptr, full_nonce, key);
  });
}

bool CipherKey::decrypt(const std::byte* nonce, ByteView sealed, const std::byte* tag,
                        std::byte* plain) const {
  return with_functions(nonce, [&](auto /*seal*/, auto unseal, auto* full_nonce, auto* key) {
           return unseal(raw(plain), nullptr, raw(sealed.data()), sealed.size(), raw(tag), nullptr,
                         0, full_nonce, key);
         }) == 0;
}

}  // namespace lc::net
