#include "shm/piece_buffers.hpp"

#include "base/clock.hpp"
#include "base/error.hpp"
#include "script/stepping_out.hpp"
#include "shm/order_of_presums.hpp"
#include "sum/packing.hpp"

namespace lc::shm {

using script::Outcome;
using script::Row;

PieceBuffers::PieceBuffers(CommMemory& memory, const CommInfo& info, const script::Play& play,
                           RowSums& sums, Rooms& rooms)
    : memory_(memory),
      play_(play),
      sums_(sums),
      folds_(memory, info, play.seq, sums, rooms),
      wakes_to_copy_(
          engine::wakes_to_copy(folds_.entries().operation(), info.ranks_to_a_core == 1)) {}

bool PieceBuffers::lags() {
  const uint32_t ranks = memory_.local_ranks();
  if (folds_.count() < ranks) return true;
  const Duration patience = memory_.ledger().link_health().patience();
  return patience > Duration::zero() &&
         monotonic_now() < folds_.entries().at(ranks - 1).entered + patience;
}

std::optional<Outcome> PieceBuffers::reduce(script::RowId /*id*/, const Row& row,
                                            std::span<const Outcome> addends) {
  show_order_of_presums(memory_, seq(), folds_.entries().operation());
  if (row.reads_inputs()) return folds_.fold(row, addends);
  return folds_.put(row.label.piece, sums_.reduce(folds_.entries(), row, addends),
                    RowSums::form_of(row), row.yields_result() && script::packs_result(play_, row));
}

std::optional<uint64_t> PieceBuffers::place_for(script::RowId /*id*/, const Row& row,
                                                const script::Content& content) {
  const bool packed = is_packed(row, content);
  if (!packed && !sums_.fits(folds_.entries().operation(), row, content)) return std::nullopt;
  return place_of(folds_.room_for(row.label.piece, row.yields_result() && !packed, content.bytes));
}

uint64_t PieceBuffers::raw_bytes(const Row& row) const {
  const protocol::Operation& operation = folds_.entries().operation();
  return operation.piece(row.label.piece).count * operation.element_bytes();
}

bool PieceBuffers::is_packed(const Row& row, const script::Content& content) const {
  return content.form == sum::Form::kRaw && content.bytes > 0 && content.bytes < raw_bytes(row) &&
         folds_.entries().operation().call.reduction().type == LC_FLOAT64;
}

// A packed result stays where it is, and goes on as it came.
void PieceBuffers::keep(const Row& row, const Outcome& outcome) {
  if (is_packed(row, outcome.content)) {
    const Address result = folds_.room_for(row.label.piece, true, raw_bytes(row));
    if (!sum::unpack(bytes_of(outcome), memory_.at(result, raw_bytes(row))))
      throw Error(LC_ERR_FAILED, "a malformed packed piece was received");
  }
  memory_.slot(seq()).stored.set(row.label.piece);
  if (wakes_to_copy_ || memory_.ledger().awaited_locally(seq())) memory_.header().wait_queue.wake();
}

std::optional<ByteView> PieceBuffers::decide(const Row& /*row*/, const Outcome& /*outcome*/) {
  invariant_broken("a script of pieces neither votes nor commits", __FILE__, __LINE__);
}

}  // namespace lc::shm
