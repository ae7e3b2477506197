#pragma once

#include "shm/row_sums.hpp"

namespace lc::shm {

// The values of one operation's agreement in the node's memory, as one process sees them. They are
// empty if the result comes in pieces.
class ShortBuffers final : public script::Buffers {
 public:
  // `pieces` is the play that must end before the node reports, if there is one.
  ShortBuffers(CommMemory& memory, Seq seq, const protocol::Operation& operation,
               const script::Play* pieces, RowSums& sums, Rooms& rooms);

  bool has_inputs(const script::Row& row) override;
  std::optional<script::Outcome> reduce(script::RowId id, const script::Row& row,
                                        std::span<const script::Outcome> addends) override;
  std::optional<uint64_t> place_for(script::RowId id, const script::Row& row,
                                    const script::Content& content) override;
  std::span<std::byte> bytes_of(const script::Outcome& outcome) override;
  // The ranks find the result in the ledger.
  void keep(const script::Row& /*row*/, const script::Outcome& /*outcome*/) override {}
  std::optional<ByteView> decide(const script::Row& row, const script::Outcome& outcome) override;

 private:
  uint64_t take_room(uint64_t bytes);

  CommMemory& memory_;
  protocol::Operation operation_;
  RowSums& sums_;
  Rooms& rooms_;
  Entries entries_;
  script::Board pieces_board_;
  std::optional<script::RowId> last_of_pieces_;
};

}  // namespace lc::shm
