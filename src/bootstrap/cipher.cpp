#include "bootstrap/cipher.hpp"

#include <sodium.h>

#include <algorithm>

#include "base/check.hpp"
#include "bootstrap/messages.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

constexpr std::array<char, 7> kMagic = {'l', 'c', 's', 't', 'a', 'r', 't'};
constexpr std::array<unsigned char, 32> kNobodysKey{9};  // The curve's base point.
constexpr size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;

unsigned char* chars(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }
const unsigned char* chars(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

Cipher::Cipher(Role role, const net::JobKey& key) : role_(role), key_(key), version_(kVersion) {
  crypto_kx_seed_keypair(public_key_.data(), private_key_.data(), net::random_key().data());
}

Bytes Cipher::greeting() const {
  Bytes bytes;
  WireWriter(bytes).put(kMagic, version_, public_key_);
  return bytes;
}

Bytes Cipher::question_for(char version) {
  Bytes bytes;
  WireWriter(bytes).put(kMagic, version, kNobodysKey);
  return bytes;
}

bool Cipher::has_met_another_version() const { return version_ != kVersion; }

bool Cipher::accept_greeting(ByteView greeting) {
  WireReader reader(greeting);
  const bool ours = reader.get<std::array<char, kMagic.size()>>() == kMagic;
  const auto version = reader.get<char>();
  const auto theirs = reader.get<decltype(public_key_)>();
  if (!ours || !reader.finished()) return false;
  if (version != kVersion && (role_ == Role::kCaller || theirs == kNobodysKey)) return false;
  version_ = version;

  const auto exchange =
      role_ == Role::kCaller ? crypto_kx_client_session_keys : crypto_kx_server_session_keys;
  if (exchange(receiving_.key.data(), sending_.key.data(), public_key_.data(), private_key_.data(),
               theirs.data()) != 0) {
    return false;
  }
  for (Direction* direction : {&sending_, &receiving_}) {
    direction->key = net::derive_key(key_, "start-up link", {net::bytes_of(direction->key)});
  }
  greeted_ = true;
  return true;
}

std::array<unsigned char, 12> Cipher::Direction::next_nonce() {
  std::array<unsigned char, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce{};
  std::memcpy(nonce.data(), &messages, sizeof messages);
  ++messages;
  return nonce;
}

net::JobKey Cipher::next_key() const {
  return net::derive_key((role_ == Role::kCaller ? sending_ : receiving_).key, "next link");
}

Bytes Cipher::seal(ByteView plain) {
  LC_CHECK(greeted_);
  Bytes sealed(plain.size() + kTagBytes);
  crypto_aead_chacha20poly1305_ietf_encrypt(chars(sealed), nullptr, chars(plain), plain.size(),
                                            nullptr, 0, nullptr, sending_.next_nonce().data(),
                                            sending_.key.data());
  return sealed;
}

std::optional<Bytes> Cipher::open(ByteView sealed) {
  LC_CHECK(greeted_);
  if (sealed.size() <= kTagBytes) return std::nullopt;
  Bytes plain(sealed.size() - kTagBytes);
  if (crypto_aead_chacha20poly1305_ietf_decrypt(
          chars(plain), nullptr, nullptr, chars(sealed), sealed.size(), nullptr, 0,
          receiving_.next_nonce().data(), receiving_.key.data()) != 0) {
    return std::nullopt;
  }
  return plain;
}

}  // namespace lc::bootstrap
