#include "protocol/recovery/message.hpp"

namespace lc::protocol::recovery {

Bytes encode(Message message) { return to_bytes(std::move(message)); }

Bytes encode(const RecoveryState& state, bool with_results) {
  Bytes bytes;
  WireWriter out(bytes);
  state.encode(out, with_results);
  return bytes;
}

Bytes encode_gossip(bool wants_reply, bool archived, CommId comm, ByteView encoded_state,
                    TroubleAge age) {
  constexpr uint8_t kIndex = 1;
  static_assert(std::is_same_v<std::variant_alternative_t<kIndex, Message>, StateGossip>);
  Bytes datagram;
  WireWriter out(datagram);
  out.put(kIndex, wants_reply, archived, comm);
  out.put_raw(encoded_state);
  out.put(age.real_ms, age.apparent_ms);
  return datagram;
}

std::optional<Message> decode_message(ByteView datagram) {
  std::optional<Message> message = from_bytes<Message>(datagram);
  if (!message) return std::nullopt;
  const auto* heartbeat = std::get_if<Heartbeat>(&*message);
  if (heartbeat && heartbeat->comms.size() > Heartbeat::kMaxComms) return std::nullopt;
  return message;
}

}  // namespace lc::protocol::recovery
