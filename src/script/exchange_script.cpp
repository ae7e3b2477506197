#include "script/exchange_script.hpp"

#include "base/check.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

constexpr int kIndexBits = 12;
constexpr int kPieceBits = 16;
// Two bits above each index are spare.
constexpr uint32_t kIndices = 1U << (kIndexBits - 2);
constexpr uint32_t kRequestBit = kIndices;
constexpr uint32_t kCrateBit = 2 * kIndices;
constexpr int kRouteShift = 2 * kIndexBits - 2;

uint32_t pair_of(Label label) { return uint32_t{label.stage} << kPieceBits | label.piece; }

Label label_of(NodeId origin, uint32_t pair) {
  return {origin, static_cast<uint16_t>(pair), static_cast<uint8_t>(pair >> kPieceBits),
          Topic::kExchange};
}

Writer::Step step_of(Label label) { return {label.stage, label.piece}; }

}  // namespace

Label parcel_label(const protocol::Layout& layout, Rank from, Rank to) {
  return shipment_label(layout, from, {to});
}

Label shipment_label(const protocol::Layout& layout, Rank from, const Shipment& shipment) {
  const uint32_t sender = layout.local_index(from);
  const uint32_t receiver = layout.local_index(shipment.reader);
  LC_CHECK(std::max(sender, receiver) < kIndices);
  return label_of(layout.node_of(from), static_cast<uint32_t>(shipment.route) << kRouteShift |
                                            sender << kIndexBits | shipment.is_crate * kCrateBit |
                                            shipment.is_request * kRequestBit | receiver);
}

Label detour_label(Label label) {
  return label_of(label.origin,
                  static_cast<uint32_t>(Route::kDetour) << kRouteShift | pair_of(label));
}

uint32_t sender_of(Label label) { return (pair_of(label) >> kIndexBits) % kIndices; }
uint32_t receiver_of(Label label) { return pair_of(label) % kIndices; }
bool is_crate(const Head& head) { return is_parcel(head) && (head.label.piece & kCrateBit) != 0; }
bool is_request(const Head& head) {
  return is_crate(head) && (head.label.piece & kRequestBit) != 0;
}

Route route_of(const Head& head) {
  return is_parcel(head) ? static_cast<Route>(pair_of(head.label) >> kRouteShift) : Route::kDirect;
}

Script exchange_script(const protocol::Layout& layout, Rank self, std::span<const Rank> peers) {
  std::vector<Shipment> shipments;
  for (const Rank peer : peers) shipments.push_back({peer});
  return exchange_script(layout, self, peers, shipments);
}

Script exchange_script(const protocol::Layout& layout, Rank self, std::span<const Rank> peers,
                       std::span<const Shipment> shipments) {
  Writer writer(layout, layout.node_of(self), Topic::kExchange);
  for (const Shipment& shipment : shipments) {
    writer.send(writer.add(Action::kFold, step_of(shipment_label(layout, self, shipment)), {}),
                layout.node_of(shipment.reader), Urgency::kHalo);
  }
  for (const Rank peer : peers) {
    const NodeId node = layout.node_of(peer);
    const Writer::Expected parcel{node, node, static_cast<uint32_t>(layout.ranks_on(node).size())};
    writer.expect(Action::kTake, step_of(parcel_label(layout, peer, self)), parcel);
  }
  writer.add(Action::kSignal, {}, writer.loose_ends());
  return std::move(writer).finish();
}

}  // namespace lc::script
