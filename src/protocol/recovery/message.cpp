#include "protocol/recovery/message.hpp"

namespace lc::protocol::recovery {

namespace {

enum class Kind : uint8_t {
  kHeartbeat,
  kStateGossip,
  kArchivedGossip,
  kUnknownComm,
  kReply,
  kIndirectProbe,
  kProxyHeartbeat,
  kWithdrawal,
  kStopQuery
};

Bytes header(Kind kind, bool flag) {
  return {static_cast<std::byte>(kind), static_cast<std::byte>(flag)};
}

std::optional<Message> decode_indirect_probe(CommId comm, WireReader& in) {
  const IndirectProbe indirect{in.get<IndirectProbe::Leg>(), comm, in.get<JobRank>(),
                               Time(in.get<Time::rep>())};
  if (!in.finished() || indirect.leg > IndirectProbe::Leg::kBackHome) return std::nullopt;
  return indirect;
}

}  // namespace

Bytes encode(const Heartbeat& heartbeat) {
  Bytes datagram =
      header(heartbeat.is_reply ? Kind::kReply : Kind::kHeartbeat, heartbeat.wants_reply);
  WireWriter out(datagram);
  out.put(heartbeat.serial, uint8_t{heartbeat.all_is_well});
  out.put_raw(std::as_bytes(std::span(heartbeat.comms)));
  return datagram;
}

Bytes encode(const ProxyHeartbeat& proxy) {
  Bytes datagram = header(Kind::kProxyHeartbeat, false);
  WireWriter(datagram).put(proxy.starved, proxy.seen_at.count());
  return datagram;
}

Bytes encode(const StopQuery& query) {
  Bytes datagram = header(Kind::kStopQuery, query.is_answer);
  WireWriter(datagram).put(query.subject, query.asked_at.count());
  return datagram;
}

Bytes encode(const UnknownComm& unknown) {
  Bytes datagram = header(Kind::kUnknownComm, unknown.kept);
  WireWriter(datagram).put(unknown.comm);
  return datagram;
}

Bytes encode(const Withdrawal& withdrawal) {
  Bytes datagram = header(Kind::kWithdrawal, false);
  WireWriter(datagram).put(withdrawal.comm);
  return datagram;
}

Bytes encode(const IndirectProbe& indirect) {
  Bytes datagram = header(Kind::kIndirectProbe, false);
  WireWriter out(datagram);
  out.put(indirect.comm);
  out.put(indirect.leg);
  out.put(indirect.far_end);
  out.put(indirect.sent_at.count());
  return datagram;
}

Bytes encode(const RecoveryState& state) {
  Bytes bytes;
  WireWriter out(bytes);
  state.encode(out);
  return bytes;
}

Bytes encode_gossip(bool wants_reply, bool archived, CommId comm, ByteView encoded_state) {
  Bytes datagram = header(archived ? Kind::kArchivedGossip : Kind::kStateGossip, wants_reply);
  WireWriter out(datagram);
  out.put(comm);
  out.put_raw(encoded_state);
  return datagram;
}

std::optional<Message> decode_message(ByteView datagram) {
  WireReader in(datagram);
  const auto kind = in.get<Kind>();
  const bool flag = in.get<uint8_t>() != 0;
  if (kind == Kind::kHeartbeat || kind == Kind::kReply) {
    Heartbeat heartbeat{flag, in.get<uint64_t>(), {}, kind == Kind::kReply, in.get<uint8_t>() != 0};
    while (in.ok() && !in.finished() && heartbeat.comms.size() < Heartbeat::kMaxComms) {
      heartbeat.comms.push_back(in.get<CommId>());
    }
    return in.finished() ? std::optional<Message>(std::move(heartbeat)) : std::nullopt;
  }
  if (kind == Kind::kProxyHeartbeat) {
    const ProxyHeartbeat proxy{in.get<JobRank>(), Time(in.get<Time::rep>())};
    return in.finished() ? std::optional<Message>(proxy) : std::nullopt;
  }
  if (kind == Kind::kStopQuery) {
    const StopQuery query{in.get<JobRank>(), Time(in.get<Time::rep>()), flag};
    return in.finished() ? std::optional<Message>(query) : std::nullopt;
  }
  const auto comm = in.get<CommId>();
  if (kind == Kind::kUnknownComm && in.finished()) return UnknownComm{comm, flag};
  if (kind == Kind::kWithdrawal && in.finished()) return Withdrawal{comm};
  if (kind == Kind::kIndirectProbe) return decode_indirect_probe(comm, in);
  const bool archived = kind == Kind::kArchivedGossip;
  if ((kind != Kind::kStateGossip && !archived) || !in.ok()) return std::nullopt;
  std::optional<RecoveryState> state = RecoveryState::decode(in.rest());
  if (!state) return std::nullopt;
  return StateGossip{flag, archived, comm, std::move(*state)};
}

}  // namespace lc::protocol::recovery
