#include "net/fabric/detour.hpp"

#include "net/stale_reads.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net::fabric {
namespace {

// Five seconds: longer than the gap between most programs' calls.
constexpr uint32_t kTicksInUse = 100;

Lane lane_of(FrameId id) { return has_body(id) ? Lane::kBulk : Lane::kControl; }

}  // namespace

Detour::Detour(const Settings& settings, const Rails& rails, Client& client)
    : tcp_(open_tcp_detour(settings, rails)), client_(client) {}

// TCP may have queued a frame though it throws, so no id is given twice. Later heads wait for this
// one, so that is kept until TCP is sure to have it.
void Detour::send(Link& link, ByteView head, Body body, const Seals& seals) {
  const FrameId id = link.ids().next(!body.bytes.empty());
  if (!has_body(id)) link.outbox().add(id, head, {}, 0);
  link.ids().use(id);
  if (!has_body(id)) return send_again(link, seals);
  send_labelled(link.peer(), lane_of(id), {Kind::kFrame, id}, head, std::move(body));
}

void Detour::send_again(Link& link, const Seals& seals) {
  for (Outbox& outbox = link.outbox(); !outbox.empty(); outbox.drop_oldest())
    send_oldest(link.peer(), outbox, seals);
}

void Detour::send_oldest(JobRank to, Outbox& outbox, const Seals& seals) {
  struct Kept : Counted {
    Bytes copied;
    Owner owner;
    std::optional<Checksum> checksum;
  };
  const Sending& frame = outbox.oldest();
  const ByteView head = frame.head();
  const ByteView short_body = frame.copied().subspan(head.size());
  const Ref<Kept> kept = make_ref<Kept>();
  kept->copied.assign(short_body.begin(), short_body.end());
  kept->owner = frame.owner;
  const bool is_long = !frame.long_body.empty();
  const std::span<std::byte> bytes = is_long ? frame.long_body : kept->copied;
  kept->checksum = allowing_stale_reads([&] { return seals.checksum(bytes); });
  const Lane lane = lane_of(frame.id);
  if (is_long && kept->checksum != frame.checksum)
    return send_labelled(to, lane, {Kind::kWithdrawn, frame.id}, head, {});
  send_labelled(to, lane, {Kind::kFrame, frame.id}, head, {bytes, kept, &kept->checksum});
}

void Detour::send_labelled(JobRank to, Lane lane, Label label, ByteView head, Body body) {
  const auto queue = [&](Kind kind, ByteView part, Body its_body) {
    sent_head_.clear();
    WireWriter out(sent_head_);
    out.put(Label{kind, label.id});
    out.put_raw(part);
    tcp_->send(to, lane, sent_head_, std::move(its_body));
  };
  ticks_until_idle_ = kTicksInUse;
  const size_t excess = head.size() + sizeof label > kMaxHeadBytes ? sizeof label : 0;
  if (excess > 0) queue(Kind::kStartOfHead, head.first(excess), {});
  queue(label.kind, head.subspan(excess), std::move(body));
}

Transport::Activity Detour::poll(Receiver& receiver) {
  receiver_ = &receiver;
  const Transport::Activity activity = tcp_->poll(*this, Duration::zero());
  if (activity.progressed) ticks_until_idle_ = kTicksInUse;
  return activity;
}

ByteView Detour::whole_head(JobRank from, FrameId id, ByteView end) {
  const auto start = starts_of_heads_.find({from, has_body(id)});
  if (start == starts_of_heads_.end() || start->second.first != id) return end;
  received_head_ = start->second.second;
  WireWriter(received_head_).put_raw(end);
  return received_head_;
}

Body Detour::place_body(JobRank from, ByteView head, uint64_t body_bytes) {
  WireReader in(head);
  const auto [kind, id] = in.get<Label>();
  Link* link = client_.link_from(from);
  if (link == nullptr || !in.ok() || kind != Kind::kFrame || !has_body(id)) return {};
  return link->place_from_detour(id, whole_head(from, id, in.rest()), body_bytes, *receiver_);
}

void Detour::on_frame(JobRank from, ByteView head, Body body) {
  WireReader in(head);
  const auto [kind, id] = in.get<Label>();
  if (kind == Kind::kGreeting && in.rest().size() == sizeof(JobRank)) greet(in.get<JobRank>());
  Link* link = in.ok() && kind != Kind::kGreeting ? client_.link_from(from) : nullptr;
  if (link == nullptr) return;
  const ByteView rest = in.rest();
  if (kind == Kind::kStartOfHead)
    starts_of_heads_[{from, has_body(id)}] = {id, {rest.begin(), rest.end()}};
  if (kind == Kind::kWithdrawn) on_withdrawn(from, head);
  if (kind == Kind::kFrame && has_body(id) != body.bytes.empty())
    link->deliver_from_detour(id, whole_head(from, id, rest), std::move(body), *receiver_);
}

void Detour::on_withdrawn(JobRank from, ByteView head) {
  WireReader in(head);
  const FrameId id = in.get<Label>().id;
  Link* link = client_.link_from(from);
  if (link == nullptr || !in.ok() || !has_body(id)) return;
  link->withdraw(id, whole_head(from, id, in.rest()), *receiver_);
}

void Detour::on_stalled(JobRank peer) {
  ticks_until_idle_ = kTicksInUse;
  client_.on_stalled(peer);
}

}  // namespace lc::net::fabric
