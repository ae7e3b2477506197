#include "shm/row_sums.hpp"

#include "base/error.hpp"

namespace lc::shm {

bool RowSums::fits(const protocol::Operation& operation, const script::Row& row,
                   const script::Content& content) const {
  const uint64_t count = operation.piece(row.label.piece).count;
  if (content.form == sum::Form::kRaw) return content.bytes == count * operation.element_bytes();
  return !row.yields_result() &&
         content.bytes <=
             sum::partial_capacity_bytes(info_.reduction(operation.call), count, row.ranks);
}

ByteView RowSums::reduce(const Entries& entries, const script::Row& row,
                         std::span<const script::Outcome> addends) {
  entries.show_order();
  const protocol::Operation& operation = entries.operation();
  const protocol::ElementRange range = operation.piece(row.label.piece);
  const uint64_t raw_bytes = range.count * operation.element_bytes();
  if (row.reads_inputs() && operation.call.gathers()) {
    LC_CHECK(addends.empty());
    const std::span room = writer_.scratch(raw_bytes);
    entries.gather(range, room);
    return room;
  }
  new_operands(addends);
  for (uint32_t ticket = 0; row.reads_inputs() && ticket < memory_.local_ranks(); ++ticket)
    operands_.add(sum::Form::kRaw, entries.input(ticket, range), raw_bytes);
  return combine(operation, row.label.piece, row.ranks, form_of(row), row.reads_inputs());
}

OperandList& RowSums::new_operands(std::span<const script::Outcome> addends) {
  operands_.clear();
  for (const script::Outcome& addend : addends)
    operands_.add(addend.content.form, address_of(addend.place), addend.content.bytes);
  return operands_;
}

ByteView RowSums::combine(const protocol::Operation& operation, uint32_t piece, uint32_t ranks,
                          sum::Form form, bool reads_inputs) {
  const uint64_t count = operation.piece(piece).count;
  const sum::Reduction reduction = info_.reduction(operation.call);
  const std::span room = writer_.scratch(std::max(
      count * operation.element_bytes(), sum::partial_capacity_bytes(reduction, count, ranks)));
  const auto work = reads_inputs ? sum::TimedWork::kFold : sum::TimedWork::kSum;
  if (const auto bytes = operands_.combine(work, reduction, count, form, room))
    return room.first(*bytes);
  throw Error(LC_ERR_FAILED, reads_inputs ? "an input changed while in use"
                                          : "a malformed partial sum was received");
}

}  // namespace lc::shm
