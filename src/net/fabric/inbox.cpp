#include "net/fabric/inbox.hpp"

#include <utility>

namespace lc::net::fabric {

Body Inbox::place(Way way, FrameId id, ByteView head, uint64_t body_bytes, Receiver& receiver) {
  const bool is_asked_again = way == Way::kDetour && bodies_on_detour_.erase(id) > 0;
  if (!is_asked_again && !awaits(id)) return {};
  Body body = receiver.place_body(peer_, head, body_bytes);
  const bool is_wanted = body.bytes.size() >= body_bytes;
  if (!is_wanted || way == Way::kDetour) settle(id);
  if (!is_wanted) return {};
  if (way == Way::kDetour) bodies_on_detour_.insert(id);
  body.bytes = body.bytes.first(body_bytes);
  return body;
}

void Inbox::deliver(Way way, FrameId id, ByteView head, Body&& body, Receiver& receiver) {
  if (way == Way::kDetour && std::exchange(has_untold_damage_, false)) receiver.on_damaged(peer_);
  if (!has_body(id)) return deliver_in_order(number_of(id), head, receiver);
  if (way == Way::kDetour && bodies_on_detour_.erase(id) == 0) return;
  settle(id);
  receiver.on_frame(peer_, head, std::move(body));
}

void Inbox::withdraw(FrameId id, ByteView head, Receiver& receiver) {
  has_untold_damage_ = false;
  if (bodies_on_detour_.erase(id) > 0 || settle(id)) receiver.on_withdrawn(peer_, head);
}

void Inbox::deliver_in_order(uint64_t number, ByteView head, Receiver& receiver) {
  if (number > heads_delivered_ + 1) early_heads_.try_emplace(number, head.begin(), head.end());
  if (number != heads_delivered_ + 1) return;
  ++heads_delivered_;
  receiver.on_frame(peer_, head, {});
  if (early_heads_.empty()) return;
  while (const auto next = early_heads_.extract(heads_delivered_ + 1)) {
    ++heads_delivered_;
    receiver.on_frame(peer_, next.mapped(), {});
  }
}

}  // namespace lc::net::fabric
