#include "protocol/schedule/candidacy.hpp"

#include <bit>
#include <utility>

namespace lc::protocol {

using Word = Standing::Word;

bool Candidacy::is_possible(const OpContext& context) {
  const Operation& operation = context.operation();
  return operation.is_bulk() && operation.plan.straggler == Plan::kNoStraggler &&
         context.layout().node_count() <= std::min<uint32_t>(operation.plan.row_nodes, kMostNodes);
}

void Candidacy::start(Time now, Patience patience) {
  stage_ = Stage::kWaiting;
  timeout_ = now + patience.for_rank;
  for_answers_ = patience.for_answers;
}

void Candidacy::handle_timeout(OpContext& context) {
  if (stage_ != Stage::kWaiting) return withdraw(context);
  stage_ = Stage::kAsking;
  timeout_ = context.now() + for_answers_;
  tell_all(context, {Word::kAsk});
}

void Candidacy::handle_arrival(OpContext& context) {
  withdraw(context);
  arrived_ = true;
  for (uint32_t rest = asking_ & ~settled_; rest != 0; rest &= rest - 1)
    answer(context, std::countr_zero(rest));
}

void Candidacy::withdraw(OpContext& context) {
  timeout_ = kNever;
  if (std::exchange(stage_, Stage::kOver) == Stage::kAsking) tell_all(context, {Word::kWithdraw});
}

void Candidacy::handle_message(OpContext& context, NodeId from, Standing standing) {
  const uint32_t bit = 1U << from;
  if (standing.word == Word::kArrived) return count_answer(context, from, standing.pieces);
  if (standing.word == Word::kAsk) {
    asking_ |= bit;
    if (arrived_ && holds_for(from)) answer(context, from);
    return;
  }
  settled_ |= bit;
  // Only a faulty peer claims without this node's answer, or after another.
  if (standing.word == Word::kClaim && arrived_ && !claim_) claim_ = {from, standing.pieces};
}

void Candidacy::note_addend(NodeId summer, uint32_t piece) {
  if (summer < kMostNodes)
    addends_end_[summer] = std::max<uint16_t>(addends_end_[summer], piece + 1);
}

void Candidacy::answer(OpContext& context, NodeId asker) const {
  context.tell(asker, Standing{Word::kArrived, addends_end_[asker]});
}

// Passing on the addends that are here or on their way would cost more than summing them.
void Candidacy::count_answer(OpContext& context, NodeId from, uint32_t pieces_sent) {
  if (stage_ != Stage::kAsking) return;
  answered_ |= 1U << from;
  if (pieces_sent > 0) note_addend(context.self(), std::min(pieces_sent, kMaxPieces) - 1);
  if (std::popcount(answered_) + 1U < context.layout().node_count()) return;
  stage_ = Stage::kOver;
  timeout_ = kNever;
  claim_ = {context.self(), addends_end_[context.self()]};
  context.mechanisms().count(Mechanism::kStragglerClaims);
  tell_all(context, {Word::kClaim, claim_->kept_pieces});
}

void Candidacy::tell_all(OpContext& context, Standing standing) {
  for (NodeId node = 0; node < context.layout().node_count(); ++node) {
    if (node != context.self()) context.tell(node, standing);
  }
}

}  // namespace lc::protocol
