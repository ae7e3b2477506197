#include "sim/scripts/sim_slots.hpp"

#include "script/exchange_script.hpp"
#include "script/grid_script.hpp"

namespace lc::sim {

using protocol::Urgency;

namespace {

constexpr uint64_t kSetBytes = 32 * kMiB;  // As the library's SlotCarrier has.
const uint64_t kAreaBytes = slots::Area::bytes_for(1, kSetBytes);
constexpr uint32_t kOutsideWindow = UINT32_MAX;  // A receipt.
// No write is ever lost here.
constexpr Duration kPatience = std::chrono::hours(24);

const slots::Keys& public_keys() {
  static const slots::Keys kKeys;
  return kKeys;
}

SimSlots::Inbox inbox_of(const SlotMessage& message) {
  if (message.is_parcel()) return SimSlots::parcels_of(script::receiver_of(message.head.label));
  if (!message.is_piece() || message.urgency == Urgency::kControl) return SimSlots::Inbox::kControl;
  if (message.urgency == Urgency::kContribution) return SimSlots::Inbox::kAddends;
  return message.urgency == Urgency::kFanOut ? SimSlots::Inbox::kStaying : SimSlots::Inbox::kOnward;
}

}  // namespace

SimSlots::SimSlots(World& world, NodeId node, Cores& cores, Places& places)
    : world_(world),
      node_(node),
      cores_(cores),
      places_(places),
      memory_(kAreaBytes),
      area_({memory_.as<std::byte>(), kAreaBytes}, 1, kSetBytes),
      poster_(area_, public_keys(), world.ledgers.of(node), *this,
              {node, world.layout.node_count(), slots::Window::for_nodes(world.layout.node_count()),
               kPatience, nullptr, std::bind_front(&SimSlots::answer_for, this)}) {}

// At once, where the library would send frames until the peer has answered.
void SimSlots::answer_for(NodeId peer, const protocol::Operation& operation, uint8_t stage) {
  const auto build = [&] {
    return slots::streams_of(script::grid_script(world_.layout, peer, operation), operation,
                             kSetBytes);
  };
  const auto streams = world_.streams.of(peer, operation, build);
  for (const slots::Stream& stream : *streams) {
    if (stream.stage == stage && stream.has_sender(node_))
      poster_.learn_stream(peer, kComm, operation, stream);
  }
}

// ---- Sending ----

void SimSlots::send(const script::Head& head, const script::Body& body,
                    std::span<const script::Send> sends) {
  if (head.label.topic == script::Topic::kPieces)
    return orders_.push({head, rota_.set_of(head.seq, head.label.topic), body.place, sends});
  for (const script::Send& each : sends) {
    control_writes_.push(transfer_of({head, body.place, each}));
    control_writes_.back().receipt = kOutsideWindow;
  }
}

Transfer SimSlots::transfer_of(const slots::Parcel& parcel) {
  const uint32_t bytes = parcel.head.content.bytes;
  // A copy, since the receiver may be on another thread, and a payload's count is not made for
  // that.
  SlotMessage message{parcel.head, parcel.send.urgency};
  if (bytes > 0) {
    const auto& [body, timing] = places_[parcel.place];
    message.placed = {body ? resized(body, body->bytes) : nullptr, timing};
  }
  return {.from = node_,
          .to = parcel.send.to,
          .bytes = bytes + sizeof(slots::Trailer),
          .bulk = message.is_piece() || message.is_parcel(),
          .acknowledged = true,
          .to_slot = true,
          .content = make_recycled(std::move(message))};
}

std::optional<Transfer> SimSlots::prepare_write() {
  if (!control_writes_.empty()) return control_writes_.pop();
  if (piece_writes_.empty()) give_poster_a_turn();
  while (piece_writes_.empty() && !orders_.empty()) give_poster_a_turn();
  return piece_writes_.empty() ? std::nullopt : std::optional(piece_writes_.pop());
}

void SimSlots::give_poster_a_turn() {
  for (; !orders_.empty(); orders_.drop_front()) {
    Order& order = orders_.front();
    order.sends = area_.rings().front().push(order.head, order.set, order.place, order.sends);
    if (!order.sends.empty()) break;
  }
  poster_.take_turn(world_.now());
}

slots::Wire::Status SimSlots::write(const slots::Parcel& parcel, const slots::Trailer& /*trailer*/,
                                    uint64_t /*end*/) {
  piece_writes_.push(transfer_of(parcel));
  piece_writes_.back().receipt =
      under_way_.put({parcel.send.to, static_cast<uint32_t>(parcel.head.content.bytes)}) |
      kSlotReceipt;
  return Status::kPosted;
}

void SimSlots::send_reliably(const slots::Parcel& parcel) {
  piece_writes_.push(transfer_of(parcel));
  piece_writes_.back().receipt = kOutsideWindow;
  piece_writes_.back().as<SlotMessage>().is_frame = true;
  ++world_.totals().load.frames;
}

void SimSlots::post(Transfer write) {
  write.written = world_.now();
  cores_.use_memory(write.bytes);
  world_.fabric.send(std::move(write));
}

void SimSlots::note_acknowledged(uint32_t receipt) {
  if (receipt == kOutsideWindow) return;
  const auto [to, body_bytes] = under_way_.take(receipt & ~kSlotReceipt);
  poster_.on_written(to, body_bytes);
}

// ---- Receiving ----

void SimSlots::land(const Transfer& write) {
  cores_.use_memory(write.bytes);
  auto message = std::static_pointer_cast<SlotMessage>(write.content);
  message->placed.timing.at = world_.now();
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
