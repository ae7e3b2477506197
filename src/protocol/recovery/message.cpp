#include "protocol/recovery/message.hpp"

namespace lc::protocol::recovery {

namespace {

enum class Kind : uint8_t {
  kHeartbeat,
  kNews,
  kArchivedNews,
  kShrug,
  kReply,
  kDetour,
  kStandIn,
  kWithdrawal
};

Bytes header(Kind kind, bool flag) {
  return {static_cast<std::byte>(kind), static_cast<std::byte>(flag)};
}

std::optional<Message> decode_detour(CommId comm, WireReader& in) {
  const Detour detour{in.get<Detour::Leg>(), comm, in.get<JobRank>(), Time(in.get<Time::rep>())};
  if (!in.finished() || detour.leg > Detour::Leg::kBackHome) return std::nullopt;
  return detour;
}

}  // namespace

Bytes encode(const Heartbeat& heartbeat) {
  Bytes datagram =
      header(heartbeat.is_reply ? Kind::kReply : Kind::kHeartbeat, heartbeat.wants_reply);
  WireWriter out(datagram);
  out.put(heartbeat.serial);
  out.put_raw(std::as_bytes(std::span(heartbeat.comms)));
  return datagram;
}

Bytes encode(const StandIn& stand_in) {
  Bytes datagram = header(Kind::kStandIn, false);
  WireWriter(datagram).put(stand_in.starved, stand_in.seen_at.count());
  return datagram;
}

Bytes encode(const Shrug& shrug) {
  Bytes datagram = header(Kind::kShrug, shrug.kept);
  WireWriter(datagram).put(shrug.comm);
  return datagram;
}

Bytes encode(const Withdrawal& withdrawal) {
  Bytes datagram = header(Kind::kWithdrawal, false);
  WireWriter(datagram).put(withdrawal.comm);
  return datagram;
}

Bytes encode(const Detour& detour) {
  Bytes datagram = header(Kind::kDetour, false);
  WireWriter out(datagram);
  out.put(detour.comm);
  out.put(detour.leg);
  out.put(detour.far_end);
  out.put(detour.sent_at.count());
  return datagram;
}

Bytes encode(const Knowledge& knowledge) {
  Bytes bytes;
  WireWriter out(bytes);
  knowledge.encode(out);
  return bytes;
}

Bytes encode_news(bool wants_reply, bool archived, CommId comm, ByteView encoded_knowledge) {
  Bytes datagram = header(archived ? Kind::kArchivedNews : Kind::kNews, wants_reply);
  WireWriter out(datagram);
  out.put(comm);
  out.put_raw(encoded_knowledge);
  return datagram;
}

std::optional<Message> decode_message(ByteView datagram) {
  WireReader in(datagram);
  const auto kind = in.get<Kind>();
  const bool flag = in.get<uint8_t>() != 0;
  if (kind == Kind::kHeartbeat || kind == Kind::kReply) {
    Heartbeat heartbeat{flag, in.get<uint64_t>(), {}, kind == Kind::kReply};
    while (in.ok() && !in.finished() && heartbeat.comms.size() < Heartbeat::kMaxComms) {
      heartbeat.comms.push_back(in.get<CommId>());
    }
    return in.finished() ? std::optional<Message>(std::move(heartbeat)) : std::nullopt;
  }
  if (kind == Kind::kStandIn) {
    const StandIn stand_in{in.get<JobRank>(), Time(in.get<Time::rep>())};
    return in.finished() ? std::optional<Message>(stand_in) : std::nullopt;
  }
  const auto comm = in.get<CommId>();
  if (kind == Kind::kShrug && in.finished()) return Shrug{comm, flag};
  if (kind == Kind::kWithdrawal && in.finished()) return Withdrawal{comm};
  if (kind == Kind::kDetour) return decode_detour(comm, in);
  const bool archived = kind == Kind::kArchivedNews;
  if ((kind != Kind::kNews && !archived) || !in.ok()) return std::nullopt;
  std::optional<Knowledge> knowledge = Knowledge::decode(in.rest());
  if (!knowledge) return std::nullopt;
  return News{flag, archived, comm, std::move(*knowledge)};
}

}  // namespace lc::protocol::recovery
