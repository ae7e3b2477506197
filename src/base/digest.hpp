#pragma once

// The keyed hash of a message's body. Whoever lacks the key can make two bodies with one digest
// only by luck, at odds of about 2^-63 whatever their lengths, and digests tell nothing of the key.
// Every processor gives the same values. journal/keyed-hash.md has the definition and the proof.
//
// The bytes are padded with zeros to whole *units*. Each *stretch* of 16 units is reduced to 128
// bits by carry-less NH. Those are the coefficients of a polynomial over GF(2^128), which is taken
// at a secret point. The digest is SipHash of that value and the length.

#include <array>

#include "base/cache.hpp"
#include "base/checksum.hpp"

namespace lc {

inline constexpr size_t kDigestUnitBytes = 128;
inline constexpr size_t kDigestStretchBytes = 2048;

// Plain data, which may be copied or lie in shared memory.
struct alignas(kCacheLineBytes) DigestKey {
  // A key that is no secret. It still tells accidents.
  DigestKey() : DigestKey(std::array<std::byte, 32>{}) {}
  // The seed is 32 bytes that serve no other purpose.
  explicit DigestKey(ByteView seed);

  std::array<uint64_t, kDigestStretchBytes / sizeof(uint64_t)> masks;
  std::array<uint64_t, 2> point;
  std::array<unsigned char, 16> finish;
};

// What a run of whole units adds to the digest of any body that has it at a fitting offset. Unlike
// a digest it tells of the key, and must not be sent.
struct DigestPart {
  std::array<uint64_t, 2> value;
  uint64_t bytes;
  uint64_t offset;  // As given to Digester::part_of.

  bool fits(uint64_t other_offset) const {
    return (other_offset - offset) % kDigestStretchBytes == 0;
  }
};

// For bytes that come in parts. All but the last part must be whole units. No alignment is assumed.
class Digester {
 public:
  explicit Digester(const DigestKey& key) : key_(&key) {}

  void add(ByteView bytes);
  // Reads each byte once, so the digest is that of the copy whatever happens to `from` meanwhile.
  // The caller must finish_stores() before it tells others of the copy.
  void copy(ByteView from, std::byte* to, CachePath cache_path);

  // Of the body's units that lie wholly within `bytes`, if those are at `offset` in it.
  static DigestPart part_of(const DigestKey& key, ByteView bytes, uint64_t offset);
  // In place of adding those units, which must be the next.
  void join(const DigestPart& part);

  uint64_t bytes() const { return state_.bytes; }
  Checksum finish() const;

  struct State {
    std::array<uint64_t, 2> value{};
    uint64_t bytes = 0;
  };

 private:
  const DigestKey* key_;
  State state_;
};

Checksum digest_of(const DigestKey& key, ByteView bytes);
// The digest of the copy, as with Digester::copy.
Checksum copy_and_digest(const DigestKey& key, ByteView from, std::byte* to,
                         CachePath cache_path = CachePath::kThroughCache);

}  // namespace lc
