#include "base/xp.hpp"
#include "shm/piece_buffers.hpp"

namespace lc::shm {

using script::Outcome;
using script::Row;

PieceBuffers::PieceBuffers(CommMemory& memory, const CommInfo& info, Seq seq, RowSums& sums,
                           Rooms& rooms)
    : memory_(memory), sums_(sums), folds_(memory, info, seq, sums, rooms) {}

std::optional<Outcome> PieceBuffers::reduce(script::RowId /*id*/, const Row& row,
                                            std::span<const Outcome> addends) {
  if (row.reads_inputs()) return folds_.fold(row, addends);
  return folds_.put(row.label.piece, sums_.reduce(folds_.entries(), row, addends),
                    RowSums::form_of(row));
}

std::optional<uint64_t> PieceBuffers::place_for(script::RowId /*id*/, const Row& row,
                                                const script::Content& content) {
  if (!sums_.fits(folds_.entries().operation(), row, content)) return std::nullopt;
  return place_of(folds_.room_for(row.label.piece, row.yields_result(), content.bytes));
}

void PieceBuffers::keep(const Row& row, const Outcome& /*outcome*/) {
  memory_.slot(seq()).stored.set(row.label.piece);
  if (XP(wake, 0) || memory_.ledger().awaited_locally(seq())) memory_.header().wait_queue.wake();
}

std::optional<ByteView> PieceBuffers::decide(const Row& /*row*/, const Outcome& /*outcome*/) {
  invariant_broken("a script of pieces neither votes nor commits", __FILE__, __LINE__);
}

}  // namespace lc::shm
