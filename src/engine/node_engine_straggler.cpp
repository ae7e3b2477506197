// A straggler's inputs never leave the node. A final fold would be a pass for nothing, so the
// engine reserves those, and hands the protocol what each would have read.

#include "engine/node_engine.hpp"

namespace lc::engine {

// If it is too late for that, the folds are made and summed as on any node.
void NodeEngine::keep_inputs(Seq seq) {
  Watch& watch = *std::ranges::find(watches_, seq, &Watch::seq);
  watch.keeps_inputs = watch.view->board().reserve_finals();
}

bool NodeEngine::poll_kept(Time now, Watch& watch) {
  OpView& view = *watch.view;
  const uint32_t before = watch.next_unfolded;
  if (before == watch.unfolded_end) return false;
  for (const uint32_t end = view.ready_in_all(); !over(watch) && watch.next_unfolded < end;) {
    const uint32_t position = watch.next_unfolded++;
    if (!watch.handles(position)) continue;
    if (const auto early = view.board().take_reserved(position)) {
      hand_over_unfolded(now, watch, position, *early);
    } else {
      folding_.emplace_back(watch.seq, position);
      ++watch.folding;
    }
  }
  return watch.next_unfolded != before;
}

void NodeEngine::hand_over_unfolded(Time now, const Watch& watch, uint32_t position,
                                    protocol::FoldedPiece early) {
  const uint32_t piece = watch.view->order().piece_at(position);
  const uint32_t ranks = watch.view->local_ranks();
  const auto hand_over = [&](protocol::Addend addend) {
    node_.tally.add(Event::kLocalPiece);
    participant().handle_local(now, watch.seq, piece, std::move(addend));
  };
  if (early.inputs > 0 && !early.ahead)
    hand_over(
        {node_.memory.partial(watch.seq, position, early), sum::Form::kPartial, early.inputs});
  for (uint32_t ticket = early.inputs; ticket < ranks && !over(watch); ++ticket)
    hand_over({node_.memory.input(watch.seq, ticket, piece), sum::Form::kRaw, 1});
}

}  // namespace lc::engine
