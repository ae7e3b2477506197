#pragma once

#include "node/comm_memory.hpp"
#include "node/membership.hpp"
#include "protocol/grid.hpp"

namespace lc::node {

// The room that one side of one piece's partial needs, for a scheduled operation.
uint64_t partial_stride_bytes(const Membership& membership, const protocol::Operation& operation);
// A node's only rank needs no folding: the engine sends its input as it is.
bool passes_through(const Membership& membership, const protocol::Operation& operation);

// One thread's view of an operation that is open on this node: who has arrived, where each piece
// lies, and how to fold it.
class Site {
 public:
  Site(CommMemory& memory, const Membership& membership, Seq seq);

  Seq seq() const { return seq_; }
  // The opener's.
  const protocol::Operation& operation() const { return operation_; }
  const protocol::PieceOrder& order() const { return order_; }
  protocol::FoldBoard& board() { return board_; }
  bool scheduled() const { return scheduled_; }

  // Looks for new entries, and returns how many there are in a row that agree with the opener's.
  uint32_t survey();
  bool all_agree() { return survey() == memory_.local_ranks(); }
  // Why this operation can never complete, if this thread has found out.
  const std::optional<protocol::Complaint>& complaint();

  std::optional<protocol::Fold> claim_final();
  // Only once no input has become ready for `patience`: ranks that come together need one pass.
  std::optional<protocol::Fold> claim_early(Time now, Duration patience);
  // When claim_early may next have something, unless more ranks come.
  Time early_due(Duration patience) const {
    return ready_since_ == kNever ? kNever : ready_since_ + patience;
  }
  // Returns the bytes written, or nothing if there is now a complaint. `operands` is working space.
  std::optional<uint32_t> run(const protocol::Fold& fold, std::vector<sum::Operand>& operands);

  bool is_source(uint32_t piece) const;
  uint64_t piece_bytes(uint32_t piece) const {
    return operation_.piece(piece).count * element_bytes_;
  }
  Address input(uint32_t ticket, uint32_t piece) const;
  Address partial(uint32_t position, uint32_t side) const;
  Address result(uint32_t piece) const;

 private:
  uint64_t offset_of(uint32_t piece) const {
    return (operation_.piece(piece).first - operation_.first) * element_bytes_;
  }
  std::optional<uint32_t> reduce(const protocol::Fold& fold, std::span<std::byte> out,
                                 std::vector<sum::Operand>& operands);
  uint32_t gather(uint32_t piece, std::span<std::byte> out);

  CommMemory& memory_;
  const Membership& membership_;
  Seq seq_;
  protocol::Operation operation_;
  size_t element_bytes_;
  bool scheduled_;
  protocol::PieceOrder order_;
  protocol::FoldBoard board_;
  Address partials_;
  uint64_t stride_bytes_;

  uint32_t agreeing_ = 0;
  bool dissent_ = false;
  uint32_t ready_pieces_ = 0;  // In every input.
  uint32_t ready_inputs_ = 0;  // Whole.
  Time ready_since_ = kNever;  // Never, once the early folds for these inputs are all claimed.
  uint32_t early_scan_ = 0;
  std::optional<protocol::Complaint> complaint_;
};

}  // namespace lc::node
