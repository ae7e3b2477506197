#include "slots/streams.hpp"

#include <map>
#include <ranges>

#include "slots/trailer.hpp"

namespace lc::slots {

namespace {

// The exact sum of ordinary data takes 8 to 11, and that of the worst 270.
constexpr uint64_t kPartialBytesPerElement = 12;

Need need_for(const script::Row& row) {
  if (row.is_spare()) return Need::kSpare;
  if (row.votes != 0) return Need::kOfOtherNodes;
  const auto is_usual = [](const script::Guard& guard) { return !guard.own.is_out; };
  if (row.send_guards.empty() ? !row.sends.empty() : std::ranges::any_of(row.send_guards, is_usual))
    return Need::kOfOtherNodes;
  return row.yields_result() ? Need::kOfRanks : Need::kOfSums;
}

uint32_t slot_bytes_for(const script::Row& row, const protocol::Operation& operation) {
  if (row.label.topic == script::Topic::kAgreement) return kShortSlotBytes;
  if (row.action == script::Action::kNotice) return round_up(sizeof(Trailer), kCacheLineBytes);
  const uint64_t count = operation.piece(row.label.piece).count;
  uint64_t bytes = count * operation.element_bytes();
  if (!row.yields_result()) {
    const uint64_t most = sum::partial_capacity_bytes(operation.call.reduction(), count, row.ranks);
    bytes = std::max(bytes, std::min(most, count * kPartialBytesPerElement + kCacheLineBytes));
  }
  return round_up(bytes + sizeof(Trailer), kCacheLineBytes);
}

}  // namespace

std::vector<Stream> streams_of(const script::Script& script, const protocol::Operation& operation,
                               uint64_t set_bytes) {
  std::map<std::pair<NodeId, uint8_t>, Stream> wanted;
  // One node of this node's row is out at most, so the messages of such cases share their slots.
  std::map<std::pair<NodeId, uint8_t>, std::map<NodeId, uint32_t>> slots_by_case;
  for (const script::RowId id : script.messages()) {
    const script::Row& row = script.rows()[id];
    const auto add_slot = [&](NodeId from, Need need, std::optional<NodeId> if_out) {
      Stream& stream = wanted[{from, row.label.stage}];
      stream.from = from;
      stream.senders = row.senders;
      stream.stage = row.label.stage;
      stream.need = std::min(stream.need, need);
      stream.slot_bytes = std::max(stream.slot_bytes, slot_bytes_for(row, operation));
      ++(if_out ? slots_by_case[{from, row.label.stage}][*if_out] : stream.slots);
    };
    const Need need = need_for(row);
    const auto [notice, member, is_out] = row.guard.own;
    add_slot(
        row.from, need,
        is_out ? std::optional(script.rows()[notice].label.origin + member - 1) : std::nullopt);
    // A result that stays usually comes from its owner in this row.
    for (const NodeId from : row.or_from)
      add_slot(from, Need::kSpare, need == Need::kOfRanks ? std::optional(row.from) : std::nullopt);
  }
  for (const auto& [key, cases] : slots_by_case)
    wanted[key].slots += std::ranges::max(cases | std::views::values);

  std::vector<Stream> streams;
  uint64_t used_bytes = 0;
  for (const Need need : {Need::kOfOtherNodes, Need::kOfSums, Need::kOfRanks, Need::kSpare}) {
    for (auto [key, stream] : wanted) {
      stream.offset = used_bytes;
      stream.slots = std::min<uint64_t>(stream.slots, (set_bytes - used_bytes) / stream.slot_bytes);
      if (stream.need != need || stream.slots == 0 || streams.size() == kMostStreams) continue;
      used_bytes = stream.end_of(stream.slots - 1);
      streams.push_back(stream);
    }
  }
  return streams;
}

}  // namespace lc::slots
