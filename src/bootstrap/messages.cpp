#include "bootstrap/messages.hpp"

#include "bootstrap/codec.hpp"

namespace lc::bootstrap {
namespace {

template <size_t Candidate = 0>
std::optional<Message> decode_kind(size_t kind, ByteView body) {
  if constexpr (Candidate == std::variant_size_v<Message>) {
    return std::nullopt;
  } else {
    if (kind != Candidate) return decode_kind<Candidate + 1>(kind, body);
    return from_bytes<std::variant_alternative_t<Candidate, Message>>(body);
  }
}

}  // namespace

Bytes encode(Message message) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer.put(static_cast<uint8_t>(message.index()));
  std::visit([&](auto& body) { put_field(writer, body); }, message);
  return bytes;
}

std::optional<Message> decode_message(ByteView bytes) {
  if (bytes.empty()) return std::nullopt;
  return decode_kind(static_cast<size_t>(bytes.front()), bytes.subspan(1));
}

}  // namespace lc::bootstrap
