#pragma once

// Lock-free work sharing for the sum within a node: how the node's ranks divide the summing of
// their own inputs.
//
// Inputs are numbered in order of arrival, and pieces by their position in the node's PieceOrder.
// To *fold* a piece is to sum a run of inputs into the piece's partial. While some ranks are
// missing, those that wait make *early* folds. Once a piece of every input is there, its *final*
// fold goes to whoever claims it. So a late rank's input meets a finished sum, and the others add
// it.
//
// Each piece's partial is double-buffered: one *side* is read while the other is written. Nobody
// ever waits for a claim: a final fold that finds an early one running leaves the piece to that
// rank to finish.
//
// While just one input is missing, the engine may take a piece's partial and send it *ahead*. The
// final fold is then only a copy of that input, which follows raw: a partial would be wider. An
// input that is a copy already needs no other, and is sent from where it lies.

#include <algorithm>
#include <atomic>
#include <optional>
#include <span>

#include "base/types.hpp"

namespace lc::protocol {

struct FoldedPiece {
  uint32_t inputs = 0;  // The partial holds the first this many. If none, there is no partial.
  uint32_t side = 0;
  uint32_t bytes = 0;
  bool ahead = false;   // All inputs but the last have been sent ahead.
  bool direct = false;  // As in the fold that made it.
};

struct Fold {
  static constexpr uint8_t kAllDomains = UINT8_MAX;

  uint32_t position;
  FoldedPiece before;
  uint32_t inputs;  // To be held afterwards.
  bool final;
  bool direct = false;  // By a rank whose input is not in the node's memory for this piece.
  // See engine/domain_board.hpp. With a `domain`, this is only the sum of that one's new inputs.
  bool divided = false;
  uint8_t domain = kAllDomains;

  bool is_domain_sum() const { return domain != kAllDomains; }
  uint32_t output_side() const { return 1 - before.side; }
};

// A view of state that may be shared between processes.
class FoldBoard {
 public:
  struct Counters {
    std::atomic<uint32_t> claimed;  // Final folds.
    std::atomic<uint32_t> finished;
    std::atomic<uint32_t> direct_end;  // Just past the furthest direct fold.
  };
  // On a node of more ranks, a fold does not start while the one so many pieces before it runs. So
  // many cores already take all that the memory gives. With more, every piece would be finished at
  // the very end, and the link idle until then (journal/large-nodes.md).
  static constexpr uint32_t kMostAtOnce = 32;
  using Cell = std::atomic<uint64_t>;

  // `cells` has one for each piece.
  FoldBoard(Counters& counters, std::span<Cell> cells, uint32_t local_ranks)
      : counters_(&counters), cells_(cells), local_ranks_(local_ranks) {}

  // By the first rank to arrive, before anyone else looks.
  void reset();

  // The first `ready_pieces` of every input are there. With `skip_ahead`, pieces that went ahead
  // are passed over.
  std::optional<Fold> claim_final(uint32_t ready_pieces, bool skip_ahead = false);
  // The first `ready_inputs` are there whole. `scan` is the caller's place among the pieces: it
  // starts at zero, and again whenever `ready_inputs` grows. Unless it has reached the end, there
  // may be more later.
  std::optional<Fold> claim_early(uint32_t ready_inputs, uint32_t& scan);
  // The final fold, for a rank that has not called this piece of its input ready, when all others
  // have it there. Nothing if an early fold has come first.
  std::optional<Fold> claim_direct(uint32_t position);
  // Ends a fold that wrote `bytes`. The caller must also make the fold that this may return.
  std::optional<Fold> publish(const Fold& fold, uint32_t bytes);

  // The partial of all inputs but the last, if the piece is in that state and nobody has claimed
  // it.
  std::optional<FoldedPiece> take_ahead(uint32_t position);

  // From now on nobody claims a final fold. Returns false, and does nothing, if somebody has.
  bool reserve_finals();
  // After that, in place of the final fold: what early ones have left. Nothing if a rank is at the
  // piece, and so will finish it.
  std::optional<FoldedPiece> take_reserved(uint32_t position);

  // No final fold from here on has been started.
  uint32_t claimed() const {
    return std::clamp<uint32_t>(counters_->claimed.load(), counters_->direct_end.load(),
                                cells_.size());
  }
  std::optional<FoldedPiece> finished(uint32_t position) const;
  bool went_ahead(uint32_t position) const;
  bool all_finished() const { return counters_->finished.load() == cells_.size(); }

 private:
  uint64_t cell_that_holds_back(uint32_t position) const;

  Counters* counters_;
  std::span<Cell> cells_;
  uint32_t local_ranks_;
};

}  // namespace lc::protocol
