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
  const protocol::Operation& operation = entries.operation();
  const protocol::ElementRange range = operation.piece(row.label.piece);
  const uint64_t raw_bytes = range.count * operation.element_bytes();
  const sum::Reduction reduction = info_.reduction(operation.call);
  const std::span room = writer_.scratch(
      std::max(raw_bytes, sum::partial_capacity_bytes(reduction, range.count, row.ranks)));
  if (row.reads_inputs() && operation.call.gathers()) {
    LC_CHECK(addends.empty());
    entries.gather(range, room);
    return room.first(raw_bytes);
  }

  operands_.clear();
  for (const script::Outcome& addend : addends)
    operands_.add(addend.content.form, address_of(addend.place), addend.content.bytes);
  for (uint32_t ticket = 0; row.reads_inputs() && ticket < memory_.local_ranks(); ++ticket)
    operands_.add(sum::Form::kRaw, entries.input(ticket, range), raw_bytes);
  const auto work = row.reads_inputs() ? sum::TimedWork::kFold : sum::TimedWork::kSum;
  const auto bytes = operands_.combine(work, reduction, range.count, form_of(row), room);
  if (bytes) return room.first(*bytes);
  throw Error(LC_ERR_FAILED, row.reads_inputs() ? "an input changed while in use"
                                                : "a malformed partial sum was received");
}

}  // namespace lc::shm
