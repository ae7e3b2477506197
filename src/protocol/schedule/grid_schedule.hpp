#pragma once

// The schedule for large vectors: a pipelined, multi-level reduce-scatter and allgather that routes
// around late and slow nodes. (grid.hpp defines rows, owners, roots and subtrees.)
//
// Each node sends each piece to that piece's owner in its row. An owner sums what its subtree
// contributes and sends the sum to the owner one level up. The root rounds the total, and the
// result returns the same way. Every piece moves as soon as it can. That much is a fixed schedule,
// and is the "grid" baseline. Three rules adapt it:
//
// 1. Substitutes (shares.hpp). An owner's link carries two vectors each way, and any other node's
// only one. So a node that is short of time gives its share to the others of its row. One that
// knows so beforehand declines all of it. One that finds itself behind within the operation has
// the addends already, and passes on only the results that it would distribute (`pass_down`).
//
// 2. Sums ahead (`handle_ahead`). A node that is waiting for one rank uses its idle link to send
// the sum of the others. The late rank's input then follows raw, which is never larger than a
// partial sum and often much smaller.
//
// 3. Joining at the root (`excuse_late_ranks`). If one node is far behind the rest of its row, the
// owners stop waiting for it. They send their sums up without its late ranks, and say how many are
// to follow, so no level waits for those but the root. What comes afterwards they *relay* straight
// there, unsummed. The late node knows nothing of this, and so talks only to its row.
//
// None of this needs agreement. An addend is in one place at a time and carries the number of ranks
// that it stands for. So whatever path it takes, a sum is complete exactly when the ranks add up.
// Every node is sent each result once.
//
// An operation may also have a *straggler*: a node that comes last, owns nothing, and sends its
// inputs nowhere. The others run the grid without it, and each root sends it their exact sum in
// place of rounding that. When its late rank comes, one pass over that input gives the result,
// which goes back to the root to be distributed. So from then on the node only sends, and only one
// vector. Either the plan names it (straggler_forecast.hpp), or it claims the part while it waits
// (candidacy.hpp). If it is not last after all, its sums simply wait for the others'.

#include <bitset>

#include "protocol/schedule/candidacy.hpp"
#include "protocol/schedule/piece_sums.hpp"
#include "protocol/schedule/routes.hpp"
#include "protocol/schedule/row_progress.hpp"
#include "protocol/schedule/schedule.hpp"
#include "protocol/schedule/shares.hpp"

namespace lc::protocol {

class GridSchedule final : public Schedule {
 public:
  GridSchedule(OpContext& context, bool adaptive);

  void restart() override;
  void handle_declined(NodeId node) override { shares_.add_declined(node); }
  void measure_pace() override { measures_pace_ = true; }
  void stand_as_candidate(Patience patience) override;
  void handle_arrival() override;
  void handle_local(uint32_t piece, Addend addend) override;
  bool wants_ahead() const override;
  void handle_ahead(uint32_t piece, Addend addend) override;
  void handle_message(NodeId from, Message&& message) override;
  void handle_task_done(const ReduceTask& task, Payload output) override;
  void handle_idle() override { sums_.handle_idle(); }
  void handle_timeout() override { candidacy_.handle_timeout(context_); }
  Time poll_timeout() const override { return candidacy_.poll_timeout(); }
  std::optional<ReduceTask> poll_task(Priority priority) override {
    return sums_.poll_task(priority);
  }
  bool finished() const override { return results_missing_ == 0; }
  Pace pace() override;

 private:
  // One of this node's contributions, whose owner may be about to decline it.
  struct Held {
    uint32_t piece;
    Addend addend;
  };

  NodeId self() const { return context_.self(); }
  Time now() const { return context_.now(); }
  uint32_t position(NodeId node) const { return node - row_nodes_.first; }
  NodeId after_self(uint32_t places) const {
    return row_nodes_.first + (position(self()) + places) % row_nodes_.size();
  }
  bool is_last_owned(NodeId node, uint32_t piece) const {
    return row_nodes_.contains(node) && last_owned_[position(node)] == piece;
  }
  uint32_t count_own_pieces() const;
  NodeId row_owner(uint32_t piece) const { return row_nodes_.first + piece % row_nodes_.size(); }
  NodeId acting_row_owner(uint32_t piece) const {
    return shares_.acting_for(row_owner(piece), piece);
  }
  // The straggler's are left out, since they pass through nobody else's sums.
  uint32_t ranks_in(NodeRange nodes) const;
  uint32_t ranks_on(NodeId node) const { return ranks_in({node, node + 1}); }
  std::vector<uint32_t> ranks_by_position() const;
  std::vector<uint32_t> ranks_by_level() const;

  // On the way up.
  void contribute_own(uint32_t piece, Addend addend);
  void handle_contribution(NodeId from, uint32_t piece, Addend addend);
  NodeId summer_of_received(uint32_t piece) const;
  void note_progress(NodeId from, uint32_t piece, const Addend& addend);
  void add(NodeId from, uint32_t piece, Addend addend);
  PieceSums::Goal goal_of(uint32_t piece);
  void pass_on_if_complete(uint32_t piece);
  void pass_on_all_that_are_complete();

  // Joining at the root.
  void excuse_late_ranks();
  void relay(uint32_t piece, Addend addend);
  NodeId root_of(uint32_t piece) { return shares_.acting_for(routes_.of(piece).root, piece); }

  // A straggler.
  bool is_straggler() const { return shares_.is_straggler(self()); }
  void handle_standing(NodeId from, Standing standing);
  void follow_claim(Candidacy::Claim claim);
  void become_straggler();
  void release_held();
  bool is_sum_of_others(const Addend& addend) const;
  void add_as_straggler(uint32_t piece, Addend addend);
  void hand_back(uint32_t piece, const Payload& payload);

  // On the way down.
  void handle_result(NodeId from, const Result& result, const Payload& payload);
  void keep_result(uint32_t piece, const Payload& payload);
  void pass_down(uint32_t piece, const Payload& payload);
  const std::vector<NodeId>& leaders();
  NodeId distributor_of(uint32_t piece);
  void distribute(uint32_t piece, const Payload& payload, NodeId has_it);
  void fan_out(uint32_t piece, const Payload& payload, NodeId has_it);
  void tell_timings();

  // What most messages need lies together, after the grid.
  Grid grid_;
  OpContext& context_;
  NodeGroup row_;
  NodeRange row_nodes_;
  uint32_t results_missing_ = 0;
  bool adaptive_;
  bool takes_claims_;
  bool knows_leaders_ = false;
  bool sends_ahead_ = false; NodeId recent_ = 0; uint32_t locals_ = 0; NodeId helper(uint32_t piece);
  bool measures_pace_ = false;
  Shares shares_;
  std::vector<uint32_t> last_owned_;  // In this stripe, by position.
  std::vector<NodeId> leaders_;       // See `leaders`.
  RowProgress progress_;
  PaceMeter meter_;
  PieceSums sums_;
  Routes routes_;
  std::bitset<kMaxPieces> result_awaited_;
  std::bitset<kMaxPieces> result_wanted_;
  uint32_t results_wanted_ = 0;
  Candidacy candidacy_;
  std::vector<Held> held_;
  std::vector<NodeId> roots_;  // By piece: who has sent the straggler the others' sum, or itself.
};

}  // namespace lc::protocol
