#pragma once

#include "shm/folds.hpp"

namespace lc::shm {

// The pieces of one long allreduce in the node's memory, as one process sees them. A result lies in
// the operation's result, where the ranks copy it out, and every other outcome in a room.
class PieceBuffers final : public script::Buffers {
 public:
  // The operation must be open, and the play have its script and its board.
  PieceBuffers(CommMemory& memory, const CommInfo& info, const script::Play& play, RowSums& sums,
               Rooms& rooms);

  Seq seq() const { return folds_.entries().seq(); }
  // For a player that has found no row. Returns whether one was ready.
  bool make_any_presum(Time now) { return folds_.make_any_presum(now); }

  bool has_inputs(const script::Row& row) override { return folds_.has_inputs(row.label.piece); }
  bool lags() override;
  std::optional<script::Outcome> reduce(script::RowId id, const script::Row& row,
                                        std::span<const script::Outcome> addends) override;
  std::optional<uint64_t> place_for(script::RowId id, const script::Row& row,
                                    const script::Content& content) override;
  std::span<std::byte> bytes_of(const script::Outcome& outcome) override {
    return memory_.at(address_of(outcome.place), outcome.content.bytes);
  }
  void keep(const script::Row& row, const script::Outcome& outcome) override;
  std::optional<ByteView> decide(const script::Row& row, const script::Outcome& outcome) override;

 private:
  uint64_t raw_bytes(const script::Row& row) const;
  bool is_packed(const script::Row& row, const script::Content& content) const;

  CommMemory& memory_;
  script::Play play_;
  RowSums& sums_;
  Folds folds_;
  bool wakes_to_copy_;
};

}  // namespace lc::shm
