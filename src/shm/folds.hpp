#pragma once

#include "protocol/schedule/grid.hpp"
#include "script/presums.hpp"
#include "shm/row_sums.hpp"

namespace lc::shm {

// In bytes from the operation's first element. The slots of a ring lie as the first pieces do.
inline uint64_t offset_of_piece(const protocol::Operation& operation, uint32_t piece) {
  return uint64_t{piece} * operation.plan.piece_elements * operation.element_bytes();
}

// The sums of the local ranks' inputs to one long allreduce, in the node's memory, as one thread
// sees them. script/presums.hpp decides who makes which.
class Folds final : script::Givers {
 public:
  using Presum = script::Presums::Presum;

  // The operation must be open.
  Folds(CommMemory& memory, const CommInfo& info, Seq seq, RowSums& sums, Rooms& rooms);
  Folds(const Folds&) = delete;

  const Entries& entries() const { return entries_; }
  script::Presums& presums() { return presums_; }
  // The ranks that have entered with the opener's call have the first so many tickets.
  uint32_t count() override { return entries_.count(); }

  // Returns whether one was ready.
  bool make_any_presum(Time now);
  // It must be claimed. `own_input` is null, or the whole of this rank's, which is the folder.
  void make_presum(Presum presum, const std::byte* own_input);

  // These two are for a row that reads the inputs.
  bool has_inputs(uint32_t piece) { return presums_.is_ready(order_.position_of(piece)); }
  script::Outcome fold(const script::Row& row, std::span<const script::Outcome> addends);

  // Where a piece's result belongs, or else a new room.
  Address room_for(uint32_t piece, bool is_result, uint64_t bytes);
  // For an outcome that may be sent. It is the piece's result if it is raw, and may then be packed.
  script::Outcome put(uint32_t piece, ByteView made, sum::Form form, bool was_late = false);

 private:
  const script::Giver& at(uint32_t ticket) const override { return entries_.at(ticket).giver; }
  script::Presums::Setup setup_for(const CommInfo& info) const;
  script::Outcome lone_input(uint32_t piece);
  std::optional<script::Outcome> put_packed(ByteView raw, bool was_late = false);
  void add_input(OperandList& operands, uint32_t ticket, protocol::ElementRange range);
  void add_shared(OperandList& operands, sum::Form form, Address address, uint64_t bytes);

  CommMemory& memory_;
  const CommInfo& info_;
  RowSums& sums_;
  Rooms& rooms_;
  Entries entries_;
  protocol::PieceOrder order_;
  script::Presums presums_;
};

}  // namespace lc::shm
