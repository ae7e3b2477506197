#include "slots/trailer.hpp"

#include <sodium.h>

namespace lc::slots {

namespace {

template <typename Plain>
const unsigned char* raw(const Plain& plain) {
  static_assert(std::has_unique_object_representations_v<Plain>);
  return reinterpret_cast<const unsigned char*>(&plain);
}

}  // namespace

Checksum Keys::tag_of(CommId comm, const protocol::Operation& operation) const {
  const struct Tagged {
    CommId comm;
    protocol::Operation operation;
  } tagged{comm, operation};
  return digest_of(calls, std::as_bytes(std::span(raw(tagged), sizeof tagged)));
}

Checksum Keys::seal_of(const Gist& gist, Checksum tag, NodeId to) const {
  const struct Sealed {
    Gist gist;
    Checksum tag;
    uint64_t to;
  } sealed{gist, tag, to};
  Checksum seal;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&seal), raw(sealed), sizeof sealed,
                             seals.data());
  return seal;
}

// The nonce has the text's keyed digest, as that of a packet has its seal.
void Keys::veil(const Gist& gist, ByteView from, std::byte* to) const {
  const std::array<uint64_t, 2> nonce{gist.digest, gist.seq};
  static_assert(sizeof nonce >= crypto_stream_chacha20_ietf_NONCEBYTES);
  if (from.empty()) return;
  crypto_stream_chacha20_ietf_xor(reinterpret_cast<unsigned char*>(to), raw(from.front()),
                                  from.size(), raw(nonce), veils.data());
}

Checksum Keys::pad_of(const Gist& gist) const {
  const struct Padded {
    Seq seq;
    script::Label label;
  } padded{gist.seq, gist.label};
  Checksum pad;  // No seal is of so few bytes.
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&pad), raw(padded), sizeof padded,
                             seals.data());
  return pad;
}

}  // namespace lc::slots
