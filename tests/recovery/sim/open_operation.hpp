#pragma once

#include "engine/op_view.hpp"
#include "protocol/test_data.hpp"

namespace lc::faultsim {

// A base, since an OpView is given its board when it is made.
struct FoldCells {
  protocol::FoldBoard::Counters counters{};
  std::vector<protocol::FoldBoard::Cell> cells;

  explicit FoldCells(uint32_t pieces) : cells(pieces) {}
};

// What a node's ranks leave in its memory for one allreduce: their inputs, and the folds of those.
class OpenOperation final : FoldCells, public engine::OpView {
 public:
  struct Entry {
    Rank rank;
    Time entered;
    Duration stride;
    ByteView buffer;  // The program's.
    // If so, the node reads a copy, which is there for so many positions.
    bool is_staged;
    uint32_t staged_pieces = 0;
    Bytes copy;
    Duration excused{0};
  };

  OpenOperation(const protocol::Layout& layout, NodeId node, const protocol::Ledger& ledger,
                Seq seq, const protocol::Operation& operation);

  // Returns the ticket.
  uint32_t enter(Entry entry);
  // Copies up to so many more positions of a staged input.
  void stage(uint32_t ticket, uint32_t pieces);
  // Makes and publishes a fold, and any that this leaves to the caller. Returns the last.
  protocol::Fold run(const protocol::Fold& fold);
  protocol::Payload run(const protocol::ReduceTask& task) const;

  std::span<const Entry> entries() const { return entries_; }
  ByteView input(uint32_t ticket, uint32_t piece) const;
  ByteView partial(uint32_t position, protocol::FoldedPiece folded) const;

  uint32_t count_entries() override { return entries_.size(); }
  uint32_t ready_pieces(uint32_t ticket) const override;
  uint32_t passed_pieces(uint32_t ticket) const override { return ready_pieces(ticket); }
  bool is_staged(uint32_t ticket) const override { return entries_.at(ticket).is_staged; }

  protocol::TestSums sums(sum::Truncation truncation) const {
    return {layout_, operation(), protocol::Algorithm::kLatecomer, truncation};
  }

 private:
  size_t offset_of(uint32_t position, uint32_t side) const {
    return (2 * position + side) * stride_bytes_;
  }

  const protocol::Layout& layout_;
  const protocol::Ledger& ledger_;
  std::vector<Entry> entries_;  // By ticket.
  size_t stride_bytes_;
  Bytes partials_;
};

}  // namespace lc::faultsim
