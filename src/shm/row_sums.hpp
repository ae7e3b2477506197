#pragma once

#include "script/play.hpp"
#include "shm/entries.hpp"
#include "shm/operand_list.hpp"
#include "shm/payload_writer.hpp"
#include "shm/rooms.hpp"

namespace lc::shm {

// Reduces rows in memory of one thread's own, for the Buffers of all its plays on a communicator.
class RowSums {
 public:
  RowSums(CommMemory& memory, const CommInfo& info)
      : memory_(memory), info_(info), operands_(memory), writer_(memory) {}

  static sum::Form form_of(const script::Row& row) {
    return row.yields_result() ? sum::Form::kRaw : sum::Form::kPartial;
  }
  // Whether a correct peer may send that for the row.
  bool fits(const protocol::Operation& operation, const script::Row& row,
            const script::Content& content) const;

  // Valid until the next call. Throws if an addend is malformed.
  ByteView reduce(const Entries& entries, const script::Row& row,
                  std::span<const script::Outcome> addends);
  // The same in two steps, between which the caller adds to the operands. Those stand for `ranks`.
  OperandList& new_operands(std::span<const script::Outcome> addends = {});
  ByteView combine(const protocol::Operation& operation, uint32_t piece, uint32_t ranks,
                   sum::Form form, bool reads_inputs);
  PayloadWriter& writer() { return writer_; }

 private:
  CommMemory& memory_;
  const CommInfo& info_;
  OperandList operands_;
  PayloadWriter writer_;
};

}  // namespace lc::shm
