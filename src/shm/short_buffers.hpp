#pragma once

#include "script/timings.hpp"
#include "shm/row_sums.hpp"

namespace lc::shm {

// The outcomes of one operation's agreement in the node's memory, as one process sees them. A room
// holds the value, which is empty if the result comes in pieces, and then its script::Timing. The
// body of a message ends before the timing's last field, which is on this node's clock.
class ShortBuffers final : public script::Buffers {
 public:
  // `pieces` is the play that must end before the node reports, if there is one.
  ShortBuffers(CommMemory& memory, const CommInfo& info, Seq seq,
               const protocol::Operation& operation, const script::Play* pieces, RowSums& sums,
               Rooms& rooms);

  void rehearse() override;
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
  struct Value {
    ByteView bytes;
    sum::Form form;
  };

  Value make_value(const script::Row& row, std::span<const script::Outcome> addends);
  script::Timing time_own_report(Time now);
  script::Outcome take_room(const script::Content& content);
  std::span<std::byte> room_of_timing(const script::Outcome& outcome);
  script::Timing timing_of(const script::Outcome& outcome);

  CommMemory& memory_;
  const CommInfo& info_;
  protocol::Operation operation_;
  RowSums& sums_;
  Rooms& rooms_;
  Entries entries_;
  script::Board pieces_board_;
  std::optional<script::RowId> last_of_pieces_;
};

}  // namespace lc::shm
