#include "recovery/sim/open_operation.hpp"

namespace lc::faultsim {

using protocol::Fold;

OpenOperation::OpenOperation(const protocol::Layout& layout, NodeId node,
                             const protocol::Ledger& ledger, Seq seq,
                             const protocol::Operation& operation)
    : FoldCells(operation.piece_count()),
      OpView(layout, node, protocol::Algorithm::kLatecomer, ledger.mechanisms(), seq, operation,
             protocol::FoldBoard(counters, cells, layout.ranks_on(node).size())),
      layout_(layout),
      ledger_(ledger),
      stride_bytes_(sum::partial_capacity_bytes(operation.call.reduction(),
                                                operation.piece(0).count, local_ranks())),
      partials_(offset_of(piece_count(), 0)) {
  entries_.reserve(local_ranks());
}

uint32_t OpenOperation::enter(Entry entry) {
  if (entry.is_staged) entry.copy.resize(entry.buffer.size());
  entries_.push_back(std::move(entry));
  return entries_.size() - 1;
}

void OpenOperation::stage(uint32_t ticket, uint32_t pieces) {
  Entry& entry = entries_[ticket];
  for (; pieces > 0 && entry.staged_pieces < piece_count(); --pieces) {
    const ByteView bytes =
        piece_of(operation(), order().piece_at(entry.staged_pieces++), entry.buffer);
    std::ranges::copy(bytes, entry.copy.begin() + (bytes.data() - entry.buffer.data()));
  }
}

uint32_t OpenOperation::ready_pieces(uint32_t ticket) const {
  return is_staged(ticket) ? entries_[ticket].staged_pieces : piece_count();
}

ByteView OpenOperation::input(uint32_t ticket, uint32_t piece) const {
  const Entry& entry = entries_.at(ticket);
  return piece_of(operation(), piece, entry.is_staged ? entry.copy : entry.buffer);
}

ByteView OpenOperation::partial(uint32_t position, protocol::FoldedPiece folded) const {
  return ByteView(partials_).subspan(offset_of(position, folded.side), folded.bytes);
}

Fold OpenOperation::run(const Fold& fold) {
  const uint32_t piece = order().piece_at(fold.position);
  std::vector<sum::Operand> operands;
  if (fold.before.inputs > 0 && !fold.before.ahead)
    operands.push_back({sum::Form::kPartial, partial(fold.position, fold.before)});
  for (uint32_t ticket = fold.before.inputs; ticket < fold.inputs; ++ticket)
    operands.push_back({sum::Form::kRaw, input(ticket, piece)});
  const sum::Form form = fold.before.ahead ? sum::Form::kRaw : sum::Form::kPartial;
  const Bytes sum = sums(truncation(ledger_, fold)).combine(piece, operands, form);
  std::ranges::copy(sum, partials_.begin() + offset_of(fold.position, fold.output_side()));
  const std::optional<Fold> next = board().publish(fold, sum.size());
  return next ? run(*next) : fold;
}

protocol::Payload OpenOperation::run(const protocol::ReduceTask& task) const {
  return sums(truncation(ledger_, task)).run(task);
}

}  // namespace lc::faultsim
