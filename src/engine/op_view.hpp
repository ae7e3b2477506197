#pragma once

#include "engine/domain_board.hpp"
#include "protocol/core/arrivals.hpp"
#include "protocol/core/ledger.hpp"
#include "protocol/core/node_io.hpp"
#include "protocol/schedule/fold_board.hpp"
#include "protocol/schedule/grid.hpp"

namespace lc::engine {

// Whether the result comes in pieces, rather than through the ledger.
bool is_scheduled(const protocol::Layout& layout, protocol::Algorithm algorithm,
                  const protocol::Operation& operation);
// Whether this node has a single rank, whose input the engine sends without summing it first.
// Even a library buffer is then copied. A rank that has had an error may overwrite its buffer, and
// nothing can call back the frames that wait for a link.
bool passes_through(const protocol::Layout& layout, NodeId node, protocol::Algorithm algorithm,
                    const protocol::Operation& operation);

// The room for one domain's sum of one piece. Zero if this operation's folds are never divided.
uint64_t domain_sum_bytes(const protocol::Operation& operation, uint32_t local_ranks);

// From every local rank's `entered`, `stride` and `excused`. The rank in it is an index of
// `entries`.
template <typename Entry>
protocol::Arrivals arrivals_of(std::span<const Entry> entries) {
  const auto alone = [&](uint64_t index) {
    const Entry& entry = entries[index];
    return protocol::Arrivals{.last = entry.entered - entry.excused,
                              .stride = entry.stride - entry.excused,
                              .rank = index};
  };
  protocol::Arrivals arrivals = alone(entries.size() - 1);
  for (size_t index = 0; index + 1 < entries.size(); ++index)
    arrivals = merge(arrivals, alone(index));
  arrivals.after_nodes = protocol::Arrivals::kLongest;
  return arrivals;
}

// One thread's view of an operation that is open on its node: who has entered, and which folds are
// due. A rank's *ticket* is its place in the order of entry, and a piece's *position* is its place
// in the node's order of pieces.
class OpView {
 public:
  // `operation` is the first rank's.
  OpView(const protocol::Layout& layout, NodeId node, protocol::Algorithm algorithm,
         protocol::Mechanisms& mechanisms, Seq seq, const protocol::Operation& operation,
         protocol::FoldBoard board);
  virtual ~OpView() = default;

  // Looks for new entries, and returns how many there are in a row that agree with the first.
  virtual uint32_t count_entries() = 0;
  // So many positions of that rank's input are in the node's memory, or in a direct fold.
  virtual uint32_t ready_pieces(uint32_t ticket) const = 0;
  // The same, but for those that it keeps (staging_order.hpp).
  virtual uint32_t passed_pieces(uint32_t ticket) const = 0;
  // Whether that rank's input is a copy. Otherwise it is the program's own buffer, which a rank
  // that has had an error may overwrite while a link is still reading it.
  virtual bool is_staged(uint32_t ticket) const = 0;
  virtual uint32_t domain_of(uint32_t /*ticket*/) const { return 0; }

  Seq seq() const { return seq_; }
  const protocol::Operation& operation() const { return operation_; }
  uint32_t piece_count() const { return piece_count_; }
  uint32_t local_ranks() const { return local_ranks_; }
  const protocol::PieceOrder& order() const { return order_; }
  protocol::Mechanisms& mechanisms() const { return mechanisms_; }
  protocol::FoldBoard& board() { return board_; }
  bool scheduled() const { return scheduled_; }
  bool passes_through() const { return passes_through_; }
  // Once all have entered: whether the last rank's input is sent without a further copy, after the
  // sums that went ahead.
  bool last_passes_through() const { return is_staged(local_ranks_ - 1); }
  // Likewise: so many positions are ready in every input.
  uint32_t ready_in_all() const;
  // For a fold, and for a task.
  sum::Truncation truncation(const protocol::Ledger& ledger, const protocol::Fold& fold) const {
    return fold.direct ? sum::Truncation::kNever : truncation(ledger);
  }
  sum::Truncation truncation(const protocol::Ledger& ledger,
                             const protocol::ReduceTask& task) const {
    return task.kind == protocol::ReduceTask::Kind::kRefetch ? sum::Truncation::kNever
                                                             : truncation(ledger);
  }
  bool is_source(uint32_t piece) const {
    return operation_.sources(piece, layout_).contains(node_);
  }
  bool all_agree() { return count_entries() == local_ranks_; }

  std::optional<protocol::Fold> claim_final();
  // Only once no input has become ready for `fold_delay`. Or a sum that its domain neglects.
  std::optional<protocol::Fold> claim_early(Time now, Duration fold_delay);
  // When claim_early may next have something, unless more ranks come.
  Time early_due(Duration fold_delay) const {
    return ready_since_ == kNever ? kNever : ready_since_ + fold_delay;
  }
  Time neglect_due(Duration fold_delay) const;

  // Null unless folds may be divided.
  DomainBoard* domain_board() const { return domain_board_; }
  // For whoever has a fold to make. Returns true if it is now the domains' to make instead.
  bool divide(const protocol::Fold& fold);
  // Of an input that is new in the fold: whether it is read itself, and not in a domain's sum.
  bool reads_input(const protocol::Fold& fold, uint32_t ticket) const {
    return !fold.divided ||
           (fold.is_domain_sum() ? domain_of(ticket) == fold.domain
                                 : domain_board_->bytes_of(fold, domain_of(ticket)) == 0);
  }
  // Ends a fold or a domain's sum. The caller must also make the fold that this may return.
  std::optional<protocol::Fold> publish(const protocol::Fold& fold, uint32_t bytes);

  // Whether the engine can use what this fold has left, and so must be woken.
  bool concerns_engine(const protocol::Fold& fold) const {
    return !fold.is_domain_sum() && (fold.final || (scheduled_ && fold.inputs + 1 == local_ranks_));
  }

 protected:
  void use(DomainBoard& board) { domain_board_ = &board; }
  // For threads that share a view. If more inputs came while one made this early fold, the others'
  // scan has passed its piece by.
  void reconsider(const protocol::Fold& fold, Time now);

 private:
  sum::Truncation truncation(const protocol::Ledger& ledger) const;

  const protocol::Layout& layout_;
  NodeId node_;
  protocol::Mechanisms& mechanisms_;
  Seq seq_;
  protocol::Operation operation_;
  uint32_t piece_count_;
  uint32_t local_ranks_;
  bool scheduled_;
  bool passes_through_;
  bool folds_early_;
  bool can_refetch_;
  protocol::PieceOrder order_;
  protocol::FoldBoard board_;
  DomainBoard* domain_board_ = nullptr;

  bool skips_ahead_ = false;
  bool too_wide_to_divide_ = false;
  uint32_t ready_pieces_ = 0;  // In every input.
  uint32_t laggard_ = 0;       // A ticket that had no more than those.
  uint32_t ready_inputs_ = 0;  // Whole.
  Time ready_since_ = kNever;  // Never, once the early folds for these inputs are all claimed.
  uint32_t early_scan_ = 0;
};

}  // namespace lc::engine
