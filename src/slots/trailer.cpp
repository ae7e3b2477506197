#include "slots/trailer.hpp"

namespace lc::slots {

Trailer trailer_of(const DigestKey& key, const script::Head& head, Direction direction) {
  const script::Content& content = head.content;
  Trailer trailer{
      0, content.digest, head.label, content.bytes, static_cast<uint32_t>(content.form), head.seq};
  const struct Sealed {
    Trailer trailer;
    CommId comm;
    protocol::Operation operation;
    Direction direction;
    uint32_t ranks;
    uint32_t votes;
  } sealed{trailer, head.comm, head.operation, direction, head.ranks, head.votes};
  static_assert(std::has_unique_object_representations_v<Sealed>);
  trailer.seal = digest_of(key, std::as_bytes(std::span(&sealed, 1)));
  return trailer;
}

}  // namespace lc::slots
