#pragma once

// Encrypts one connection. Each end sends a fresh X25519 public key, its *greeting*. The keys for
// the two directions are hashed from the exchanged secret and from a key that both ends must hold
// already, and seal numbered messages with ChaCha20-Poly1305. So the first message that opens
// proves that the other end holds that key, a recording cannot be replayed, and one who only
// listens learns nothing, even if the key is public or guessable.

#include <optional>

#include "net/endpoint.hpp"

namespace lc::bootstrap {

class Cipher {
 public:
  enum class Role { kCaller, kAnswerer };

  Cipher(Role role, const net::JobKey& key);

  Role role() const { return role_; }
  Bytes greeting() const;
  // A greeting that only an answerer of that very version returns.
  static Bytes question_for(char version);
  // Must succeed before anything is sealed or opened.
  bool accept_greeting(ByteView greeting);
  bool greeted() const { return greeted_; }
  // An answerer then greets in that version, so that it can refuse the caller in words.
  bool has_met_another_version() const;

  // For a connection that takes this one's place. Only the two ends know it.
  net::JobKey next_key() const;
  const net::JobKey& given_key() const { return key_; }

  Bytes seal(ByteView plain);
  std::optional<Bytes> open(ByteView sealed);

 private:
  struct Direction {
    net::JobKey key{};
    uint64_t messages = 0;

    std::array<unsigned char, 12> next_nonce();
  };

  Role role_;
  net::JobKey key_;
  std::array<unsigned char, 32> public_key_{};
  std::array<unsigned char, 32> private_key_{};
  bool greeted_ = false;
  char version_;
  Direction sending_;
  Direction receiving_;
};

}  // namespace lc::bootstrap
