#include "sim/scripts/sim_slots.hpp"

namespace lc::sim {

using protocol::Urgency;

namespace {

constexpr uint32_t kTrailerBytes = 128;
constexpr uint64_t kWindowBytes = 256 * kKiB;

SimSlots::Inbox inbox_of(const SlotMessage& message) {
  if (!message.is_piece()) return SimSlots::Inbox::kControl;
  if (message.urgency == Urgency::kContribution) return SimSlots::Inbox::kAddends;
  return message.urgency == Urgency::kFanOut ? SimSlots::Inbox::kStaying : SimSlots::Inbox::kOnward;
}

}  // namespace

void SimSlots::send(const script::Head& head, const script::Body& body,
                    std::span<const script::Send> sends) {
  const protocol::Payload payload = head.content.bytes > 0 ? places_[body.place] : nullptr;
  for (const auto [to, urgency] : sends) {
    // The receiver may be on another thread, and a payload's count is not made for that.
    SlotMessage message{head, urgency, payload ? resized(payload, payload->bytes) : nullptr};
    orders_[static_cast<size_t>(urgency)].push_back({to, make_recycled(std::move(message))});
  }
  may_have_write_ = true;
}

bool SimSlots::fits_window(const Order& order) const {
  return !order.message->is_piece() ||
         std::ranges::find(under_way_, order.to, &UnderWay::to) == under_way_.end();
}

std::optional<Transfer> SimSlots::prepare_write() {
  if (!may_have_write_) return std::nullopt;
  for (std::deque<Order>& orders : orders_) {
    if (!orders.empty() && orders.front().message->is_piece() && bytes_under_way_ >= kWindowBytes)
      break;
    const auto next =
        std::ranges::find_if(orders, [&](const Order& it) { return fits_window(it); });
    if (next == orders.end()) continue;
    const uint32_t bytes = next->message->head.content.bytes + kTrailerBytes;
    Transfer write{.from = node_,
                   .to = next->to,
                   .bytes = bytes,
                   .bulk = next->message->is_piece(),
                   .acknowledged = true,
                   .receipt = next->to | kSlotReceipt,
                   .to_slot = true,
                   .content = next->message};
    orders.erase(next);
    if (write.bulk) {
      under_way_.push_back({write.to, bytes});
      bytes_under_way_ += bytes;
    }
    return write;
  }
  may_have_write_ = false;
  return std::nullopt;
}

void SimSlots::post(Transfer write) {
  write.written = world_.now();
  cores_.use_memory(write.bytes);
  world_.fabric.send(std::move(write));
}

void SimSlots::note_acknowledged(uint32_t receipt) {
  const auto gone = std::ranges::find(under_way_, receipt & ~kSlotReceipt, &UnderWay::to);
  bytes_under_way_ -= gone->bytes;
  under_way_.erase(gone);
  may_have_write_ = true;
}

void SimSlots::land(const Transfer& write) {
  cores_.use_memory(write.bytes);
  auto message = std::static_pointer_cast<SlotMessage>(write.content);
  landed_[{inbox_of(*message), message->head.seq}].push(std::move(message));
}

std::shared_ptr<SlotMessage> SimSlots::take(Inbox inbox, Seq last) {
  const auto first = landed_.lower_bound({inbox, 0});
  if (first == landed_.end() || first->first > std::pair(inbox, last)) return nullptr;
  std::shared_ptr<SlotMessage> message = first->second.pop();
  if (first->second.empty()) landed_.erase(first);
  return message;
}

}  // namespace lc::sim
