// What the grid does differently once it has a straggler, and how a node comes to be one.

#include <utility>

#include "protocol/schedule/grid_schedule.hpp"

namespace lc::protocol {

void GridSchedule::stand_as_candidate(Patience patience) {
  if (takes_claims_) candidacy_.start(now(), patience);
}

void GridSchedule::handle_arrival() {
  if (takes_claims_) candidacy_.handle_arrival(context_);
}

void GridSchedule::handle_standing(NodeId from, Standing standing) {
  if (!takes_claims_) return;
  candidacy_.handle_message(context_, from, standing);
  if (candidacy_.claim() && !shares_.straggler()) follow_claim(*candidacy_.claim());
  release_held();
}

void GridSchedule::follow_claim(Candidacy::Claim claim) {
  shares_.add_claim(claim.node, claim.kept_pieces);
  if (is_straggler()) return become_straggler();
  // In a single row, all pieces have the same goal. No sum has had any of the straggler's ranks.
  sums_.change_goals(goal_of(0));
  pass_on_all_that_are_complete();
}

void GridSchedule::become_straggler() {
  roots_.assign(context_.operation().piece_count(), self());
  context_.io().keep_inputs(context_.seq());
}

void GridSchedule::release_held() {
  std::erase_if(held_, [&](Held& held) {
    if (candidacy_.holds_for(acting_row_owner(held.piece))) return false;
    contribute_own(held.piece, std::move(held.addend));
    return true;
  });
}

void GridSchedule::add_as_straggler(uint32_t piece, Addend addend) {
  const uint32_t all = context_.layout().rank_count();
  if (!sums_.add(piece, {all, /*final=*/true, /*at_root=*/true}, std::move(addend)))
    context_.report_fault(self(), "a straggler got an addend too many");
}

bool GridSchedule::is_sum_of_others(const Addend& addend) const {
  return is_straggler() && addend.ranks == ranks_in(context_.layout().all_nodes());
}

// The link has a whole vector to send, so each result leaves it just once. That is less urgent than
// the halo, for which the others wait before they report the small values.
void GridSchedule::hand_back(uint32_t piece, const Payload& payload) {
  const NodeId to = roots_[piece] != self() ? roots_[piece] : shares_.successor(self(), piece);
  if (to == self()) return distribute(piece, payload, self());
  // Whoever has not heard of a claim yet must still know that this node has the result.
  const Result::Duty duty = shares_.has_claim() ? Result::Duty::kSubstitute : Result::Duty::kOwner;
  context_.send(to, Urgency::kContribution, Result{piece, duty}, payload);
}

}  // namespace lc::protocol
