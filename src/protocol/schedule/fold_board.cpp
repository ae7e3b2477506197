#include "protocol/schedule/fold_board.hpp"

namespace lc::protocol {

namespace {

// A cell holds the partial's bytes in its upper half, then its inputs, then these flags.
constexpr uint64_t kSide = 1;
constexpr uint64_t kEarlyRunning = 2;
constexpr uint64_t kFinalDue = 4;
constexpr uint64_t kFinished = 8;
constexpr uint64_t kAhead = 16;
constexpr uint64_t kDirect = 32;
constexpr int kInputsShift = 6;
constexpr int kBytesShift = 32;

FoldedPiece unpack(uint64_t cell) {
  return {static_cast<uint32_t>(cell) >> kInputsShift, static_cast<uint32_t>(cell & kSide),
          static_cast<uint32_t>(cell >> kBytesShift), (cell & kAhead) != 0, (cell & kDirect) != 0};
}

uint64_t pack(FoldedPiece piece) {
  return uint64_t{piece.bytes} << kBytesShift | piece.inputs << kInputsShift | piece.side |
         (piece.ahead ? kAhead : 0) | (piece.direct ? kDirect : 0);
}

// An early fold must at least halve what is left for the final one, which bounds the passes over a
// piece by the logarithm of the ranks.
bool worth_folding(uint32_t folded, uint32_t ready, uint32_t ranks) {
  return ready >= 2 && ready > folded && ready < ranks && ready - folded >= ranks - ready;
}

}  // namespace

void FoldBoard::reset() {
  for (Cell& cell : cells_) cell.store(0, std::memory_order_relaxed);
  counters_->claimed.store(0, std::memory_order_relaxed);
  counters_->finished.store(0, std::memory_order_relaxed);
  counters_->direct_end.store(0, std::memory_order_relaxed);
}

uint64_t FoldBoard::cell_that_holds_back(uint32_t position) const {
  if (local_ranks_ <= kMostAtOnce || position < kMostAtOnce) return 0;
  return cells_[position - kMostAtOnce].load();
}

std::optional<Fold> FoldBoard::claim_final(uint32_t ready_pieces, bool skip_ahead) {
  const uint64_t not_ours = kEarlyRunning | kDirect | (skip_ahead ? kAhead : 0);
  uint32_t position = counters_->claimed.load();
  while (position < ready_pieces) {
    const uint64_t earlier = cell_that_holds_back(position);
    if ((earlier & kEarlyRunning) || (earlier & (kFinalDue | kFinished | kAhead)) == kFinalDue)
      break;
    if (!counters_->claimed.compare_exchange_weak(position, position + 1)) continue;
    const uint64_t cell = cells_[position].fetch_or(kFinalDue);
    if (!(cell & not_ours)) return Fold{position, unpack(cell), local_ranks_, true};
    ++position;
  }
  return std::nullopt;
}

std::optional<Fold> FoldBoard::claim_early(uint32_t ready_inputs, uint32_t& scan) {
  if (!worth_folding(0, ready_inputs, local_ranks_)) scan = cells_.size();
  for (; scan < cells_.size(); ++scan) {
    const uint32_t position = scan;
    uint64_t cell = cells_[position].load();
    if (cell & (kEarlyRunning | kFinalDue)) continue;
    if (!worth_folding(unpack(cell).inputs, ready_inputs, local_ranks_)) continue;
    if (cell_that_holds_back(position) & kEarlyRunning) break;
    if (cells_[position].compare_exchange_strong(cell, cell | kEarlyRunning)) {
      return Fold{scan++, unpack(cell), ready_inputs, false};
    }
  }
  return std::nullopt;
}

std::optional<Fold> FoldBoard::claim_direct(uint32_t position) {
  uint64_t untouched = 0;
  if (!cells_[position].compare_exchange_strong(untouched, kFinalDue | kDirect))
    return std::nullopt;
  uint32_t end = counters_->direct_end.load();
  while (end <= position && !counters_->direct_end.compare_exchange_weak(end, position + 1)) {
  }
  return Fold{position, {}, local_ranks_, true, true};
}

std::optional<Fold> FoldBoard::publish(const Fold& fold, uint32_t bytes) {
  const FoldedPiece after{fold.inputs, fold.output_side(), bytes, fold.before.ahead, fold.direct};
  Cell& cell = cells_[fold.position];
  if (fold.final) {
    cell.store(pack(after) | kFinalDue | kFinished);
    counters_->finished.fetch_add(1);
    return std::nullopt;
  }
  uint64_t running = pack(fold.before) | kEarlyRunning;
  if (cell.compare_exchange_strong(running, pack(after))) return std::nullopt;
  return Fold{fold.position, after, local_ranks_, true};
}

std::optional<FoldedPiece> FoldBoard::take_ahead(uint32_t position) {
  uint64_t cell = cells_[position].load();
  const FoldedPiece piece = unpack(cell);
  const bool all_but_one = piece.inputs > 0 && piece.inputs + 1 == local_ranks_;
  if (!all_but_one || (cell & (kEarlyRunning | kFinalDue | kAhead))) return std::nullopt;
  if (!cells_[position].compare_exchange_strong(cell, cell | kAhead)) return std::nullopt;
  return piece;
}

bool FoldBoard::reserve_finals() {
  constexpr uint32_t kReserved = UINT32_MAX;
  uint32_t claimed = 0;
  return counters_->claimed.compare_exchange_strong(claimed, kReserved) || claimed == kReserved;
}

std::optional<FoldedPiece> FoldBoard::take_reserved(uint32_t position) {
  const uint64_t cell = cells_[position].fetch_or(kFinalDue);
  return cell & (kEarlyRunning | kDirect) ? std::nullopt : std::optional(unpack(cell));
}

bool FoldBoard::went_ahead(uint32_t position) const { return cells_[position].load() & kAhead; }

std::optional<FoldedPiece> FoldBoard::finished(uint32_t position) const {
  const uint64_t cell = cells_[position].load();
  return cell & kFinished ? std::optional(unpack(cell)) : std::nullopt;
}

}  // namespace lc::protocol
