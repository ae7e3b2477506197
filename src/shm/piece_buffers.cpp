#include "shm/piece_buffers.hpp"

namespace lc::shm {

using script::Outcome;
using script::Row;

PieceBuffers::PieceBuffers(CommMemory& memory, const CommInfo& info, Seq seq, RowSums& sums,
                           Rooms& rooms)
    : memory_(memory),
      sums_(sums),
      rooms_(rooms),
      entries_(memory, seq),
      order_(entries_.operation(), info.layout->node_count(), info.node()) {}

bool PieceBuffers::has_inputs(const Row& row) {
  return entries_.have_inputs(order_.position_of(row.label.piece));
}

std::optional<Outcome> PieceBuffers::reduce(script::RowId /*id*/, const Row& row,
                                            std::span<const Outcome> addends) {
  const ByteView made = sums_.reduce(entries_, row, addends);
  const Address address = room_for(row, made.size());
  const Seal seal = sums_.writer().put_sealed(made, memory_.at(address, made.size()).data());
  return Outcome{{static_cast<uint32_t>(made.size()), RowSums::form_of(row), seal.digest},
                 place_of(address)};
}

std::optional<uint64_t> PieceBuffers::place_for(script::RowId /*id*/, const Row& row,
                                                const script::Content& content) {
  if (!sums_.fits(entries_.operation(), row, content)) return std::nullopt;
  return place_of(room_for(row, content.bytes));
}

Address PieceBuffers::room_for(const Row& row, uint64_t bytes) {
  if (!row.yields_result()) return rooms_.take(bytes, entries_.seq());
  const protocol::Operation& operation = entries_.operation();
  return memory_.slot(entries_.seq()).result +
         (operation.piece(row.label.piece).first - operation.first) * operation.element_bytes();
}

void PieceBuffers::keep(const Row& row, const Outcome& /*outcome*/) {
  memory_.slot(entries_.seq()).stored.set(row.label.piece);
  if (memory_.ledger().awaited_locally(entries_.seq())) memory_.header().wait_queue.wake();
}

std::optional<ByteView> PieceBuffers::decide(const Row& /*row*/, const Outcome& /*outcome*/) {
  invariant_broken("a script of pieces neither votes nor commits", __FILE__, __LINE__);
}

}  // namespace lc::shm
