#include "script/exchange_script.hpp"

#include "base/check.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

constexpr int kIndexBits = 12;
constexpr int kPieceBits = 16;
constexpr uint16_t kCrateBit = 1U << (kIndexBits - 1);  // Above the receiver's index.

uint32_t pair_of(Label label) { return uint32_t{label.stage} << kPieceBits | label.piece; }

Writer::Step step_of(Label label) { return {label.stage, label.piece}; }

}  // namespace

Label parcel_label(const protocol::Layout& layout, Rank from, Rank to) {
  LC_CHECK(std::max(layout.local_index(from), layout.local_index(to)) < kCrateBit);
  const uint32_t pair = layout.local_index(from) << kIndexBits | layout.local_index(to);
  return {layout.node_of(from), static_cast<uint16_t>(pair),
          static_cast<uint8_t>(pair >> kPieceBits), Topic::kExchange};
}

uint32_t sender_of(Label label) { return pair_of(label) >> kIndexBits; }
uint32_t receiver_of(Label label) { return pair_of(label) % kCrateBit; }
bool is_crate(const Head& head) { return is_parcel(head) && (head.label.piece & kCrateBit) != 0; }

Script exchange_script(const protocol::Layout& layout, Rank self, std::span<const Rank> peers) {
  std::vector<Shipment> shipments;
  for (const Rank peer : peers) shipments.push_back({peer});
  return exchange_script(layout, self, peers, shipments);
}

Script exchange_script(const protocol::Layout& layout, Rank self, std::span<const Rank> peers,
                       std::span<const Shipment> shipments) {
  Writer writer(layout, layout.node_of(self), Topic::kExchange);
  for (const auto [reader, is_crate] : shipments) {
    Label label = parcel_label(layout, self, reader);
    if (is_crate) label.piece |= kCrateBit;
    writer.send(writer.add(Action::kFold, step_of(label), {}), layout.node_of(reader),
                Urgency::kHalo);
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
