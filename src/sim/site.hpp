#pragma once

#include "protocol/fold_board.hpp"
#include "protocol/grid.hpp"
#include "sim/world.hpp"

namespace lc::sim {

// An operation that is open on one node: what its ranks would keep in shared memory. A rank's
// *ticket* is its place in the order of entry.
class Site {
 public:
  Site(World& world, NodeId node, Seq number, const protocol::Operation& planned);
  Site(const Site&) = delete;

  PieceId piece(uint32_t index) const { return {step, role, operation, index}; }

  uint32_t enter(Rank rank);
  bool all_entered() const { return entered.size() == local_ranks_; }
  // The first `pieces` of a rank's input, in the node's order, are in shared memory.
  void set_ready(uint32_t ticket, uint32_t pieces);

  std::optional<protocol::Fold> claim_final() { return board_.claim_final(ready_pieces_); }
  std::optional<protocol::Fold> claim_early();
  // When claim_early may have something, unless more inputs come.
  Time early_due() const { return early_due_; }
  std::optional<protocol::Fold> publish(const protocol::Fold& fold, protocol::Payload output);
  // The next piece whose early sum can be sent ahead.
  std::optional<std::pair<uint32_t, protocol::Addend>> take_ahead();
  bool all_folded() const { return board_.all_finished(); }

  void store_piece(uint32_t index, const protocol::Payload& payload);
  void store_small(ByteView result);
  void store_halo(Rank rank, uint32_t direction, const protocol::Payload& payload);
  bool is_stored(uint32_t index) const { return index < piece_count && stored_[index]; }
  // Whether the rank could return without the commit.
  bool has_output(Rank rank) const;
  // On what a rank would find if it returned now.
  Verdict verdict(Rank rank) const;

  const Seq seq;
  const uint32_t step;
  const Role role;
  const protocol::Operation operation;
  const uint32_t piece_count;
  const bool scheduled;
  // A node's only rank needs no folding: the engine sends its input as it is.
  const bool passes_through;
  const protocol::PieceOrder order;
  std::vector<Rank> entered;                // By ticket.
  std::vector<protocol::Payload> partials;  // By position.
  uint32_t finished_ranks = 0;

 private:
  void note_result(uint32_t index, ByteView values, Verdict verdict);

  World& world_;
  NodeId node_;
  uint32_t local_ranks_;

  protocol::FoldBoard::Counters counters_{};
  std::vector<protocol::FoldBoard::Cell> cells_;
  protocol::FoldBoard board_;
  std::vector<uint32_t> ready_;  // By ticket.
  uint32_t ready_pieces_ = 0;    // In every input.
  uint32_t ready_inputs_ = 0;    // Whole.
  Duration fold_patience_;
  uint32_t ahead_position_ = 0;
  uint32_t early_scan_ = 0;
  Time early_due_ = kNever;

  std::vector<bool> stored_;
  uint32_t pieces_stored_ = 0;
  Verdict worst_ = Verdict::kExact;
  std::vector<uint8_t> halo_blocks_;  // By local rank, a bit for each direction that was right.
};

}  // namespace lc::sim
