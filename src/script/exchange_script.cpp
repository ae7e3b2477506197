#include "script/exchange_script.hpp"

#include "base/check.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

constexpr int kIndexBits = 12;
constexpr int kPieceBits = 16;

uint32_t pair_of(Label label) { return uint32_t{label.stage} << kPieceBits | label.piece; }

Writer::Step step_of(Label label) { return {label.stage, label.piece}; }

}  // namespace

Label parcel_label(const protocol::Layout& layout, Rank from, Rank to) {
  LC_CHECK((layout.local_index(from) | layout.local_index(to)) >> kIndexBits == 0);
  const uint32_t pair = layout.local_index(from) << kIndexBits | layout.local_index(to);
  return {layout.node_of(from), static_cast<uint16_t>(pair),
          static_cast<uint8_t>(pair >> kPieceBits), Topic::kExchange};
}

uint32_t sender_of(Label label) { return pair_of(label) >> kIndexBits; }
uint32_t receiver_of(Label label) { return pair_of(label) % (1U << kIndexBits); }

Script exchange_script(const protocol::Layout& layout, Rank self, std::span<const Rank> peers) {
  Writer writer(layout, layout.node_of(self), Topic::kExchange);
  for (const Rank peer : peers) {
    const RowId row = writer.add(Action::kFold, step_of(parcel_label(layout, self, peer)), {});
    writer.send(row, layout.node_of(peer), Urgency::kHalo);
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
