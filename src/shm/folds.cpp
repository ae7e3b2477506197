#include "base/xp.hpp"
#include "shm/folds.hpp"

namespace lc::shm {

using protocol::ElementRange;
using script::Outcome;
using sum::Form;

Folds::Folds(CommMemory& memory, const CommInfo& info, Seq seq, RowSums& sums, Rooms& rooms)
    : memory_(memory),
      sums_(sums),
      rooms_(rooms),
      single_node_(info.single_node()),
      entries_(memory, seq),
      order_(entries_.operation(), info.layout->node_count(), info.node()),
      presums_(*this, setup_for(info)) {}

script::Presums::Setup Folds::setup_for(const CommInfo& info) const {
  const Seq seq = entries_.seq();
  const uint32_t ranks = memory_.local_ranks();
  const uint32_t pieces = entries_.operation().piece_count();
  return {.seq = seq,
          .ranks = ranks,
          .pieces = pieces,
          .own_index = info.layout->local_index(info.rank),
          .patience = script::Presums::patience(info.ranks_to_a_core),
          .board = memory_.board_of_presums(seq, script::Presums::board_lines(ranks, pieces)),
          .cut = &memory_.slot(seq).cut};
}

bool Folds::make_any_presum(Time now) {
  if (!presums_.find_groups(now) || memory_.ledger().frozen()) return false;
  std::optional<Presum> presum = presums_.claim_own(false);
  if (!presum) presum = presums_.claim_any();
  if (presum) make_presum(*presum, nullptr);
  return presum.has_value();
}

// A presum counts only through its row, whose player looks at the ledger afterwards.
void Folds::make_presum(Presum presum, const std::byte* own_input) {
  const protocol::Operation& operation = entries_.operation();
  const uint32_t piece = order_.piece_at(presum.position);
  const ElementRange range = operation.piece(piece);
  const uint64_t bytes = range.count * operation.element_bytes();
  const std::span<const uint16_t> members = presums_.members(presum.group);

  OperandList& operands = sums_.new_operands();
  for (const uint32_t ticket : members) {
    if (own_input != nullptr && ticket == presums_.folder(presum)) {
      operands.add(Form::kRaw, {own_input + offset_of_piece(operation, piece), bytes});
    } else if (const std::optional<uint32_t> slot = presums_.ring_slot(presum, ticket)) {
      add_shared(operands, Form::kRaw, entries_.at(ticket).ring + offset_of_piece(operation, *slot),
                 bytes);
    } else {
      add_shared(operands, Form::kRaw, entries_.input(ticket, range), bytes);
    }
  }
  const Form form = presums_.covers_node() && single_node_ ? Form::kRaw : Form::kPartial;
  const ByteView made = sums_.combine(operation, piece, members.size(), form, true);
  if (presums_.covers_node()) return presums_.publish(presum, put(piece, made, form));
  const Address room = room_for(piece, false, made.size());
  sums_.writer().put(made, memory_.at(room, made.size()).data());
  presums_.publish(presum, {{static_cast<uint32_t>(made.size()), form}, place_of(room)});
}

Outcome Folds::fold(const script::Row& row, std::span<const Outcome> addends) {
  const uint32_t piece = row.label.piece;
  const uint32_t position = order_.position_of(piece);
  if (presums_.covers_node() && addends.empty()) {
    const Outcome& presum = presums_.outcome({0, position});
    LC_CHECK(presum.content.form == RowSums::form_of(row));
    return presum;
  }

  const protocol::Operation& operation = entries_.operation();
  const ElementRange range = operation.piece(piece);
  OperandList& operands = sums_.new_operands(addends);
  uint32_t counted = 0;
  for (uint32_t group = 0; group < presums_.group_count(); ++group) {
    const Outcome& presum = presums_.outcome({group, position});
    add_shared(operands, presum.content.form, address_of(presum.place), presum.content.bytes);
    counted += presums_.members(group).size();
  }
  for (uint32_t ticket = 0; ticket < memory_.local_ranks(); ++ticket) {
    if (presums_.is_in_group(ticket)) continue;
    add_shared(operands, Form::kRaw, entries_.input(ticket, range),
               range.count * operation.element_bytes());
    ++counted;
  }
  LC_CHECK(counted == memory_.local_ranks());
  const Form form = RowSums::form_of(row);
  return put(piece, sums_.combine(operation, piece, row.ranks, form, true), form);
}

// Blocks are lent again and again, but a vast library buffer may be summed only once.
void Folds::add_shared(OperandList& operands, Form form, Address address, uint64_t bytes) {
  constexpr uint64_t kMostMappedBytes = 1024 * kMiB;
  const protocol::Operation& operation = entries_.operation();
  const uint64_t vector_bytes = operation.call.count * operation.element_bytes();
  if (address.area != Address::kHeap || vector_bytes <= kMostMappedBytes / memory_.local_ranks())
    memory_.map_pages(address, bytes, Nearby::kMorePayloads);
  operands.add(form, address, bytes);
}

Address Folds::room_for(uint32_t piece, bool is_result, uint64_t bytes) {
  if (!is_result) return rooms_.take(bytes, entries_.seq());
  const Address room =
      memory_.slot(entries_.seq()).result + offset_of_piece(entries_.operation(), piece);
  memory_.map_pages(room, bytes, Nearby::kMorePayloads);
  return room;
}

Outcome Folds::put(uint32_t piece, ByteView made, Form form) {
  const Address room = room_for(piece, form == Form::kRaw, made.size());
  std::byte* const place = memory_.at(room, made.size()).data();
  Outcome outcome{{static_cast<uint32_t>(made.size()), form}, place_of(room)};
  if (single_node_) {
    sums_.writer().put(made, place);
  } else {
    outcome.content.digest = sums_.writer().put_sealed(made, place).digest;
  }
  return outcome;
}

}  // namespace lc::shm
