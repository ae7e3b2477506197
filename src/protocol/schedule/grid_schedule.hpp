#pragma once

// The schedule for large vectors: a pipelined, multi-level reduce-scatter and allgather that routes
// around late nodes. (grid.hpp defines rows, owners, roots and subtrees.)
//
// Each node sends each piece to that piece's owner in its row. An owner sums what its subtree
// contributes and sends the sum to the owner one level up. The root rounds the total, and the
// result returns the same way. Every piece moves as soon as it can. That much is a fixed schedule,
// and is the "grid" baseline. Four rules adapt it to late arrivals:
//
// 1. Stand-ins (`route`). Owners announce that they have arrived, and pieces for an owner that has
// not are held back. Once the row is well under way, or the link is idle, those pieces go to a
// stand-in, chosen by hash among the nodes present. It sums them, and hands the sum over when it is
// complete or the owner arrives. So a late node finds its share of the summing done. On a slow link
// the summing is cheap beside the sending, so there nodes make no announcements and send to every
// owner at once.
//
// 2. Delegates (`delegate_for`). A late node still has its whole vector to send when the results
// begin to flow. So each result that it owns goes to one early neighbour, which distributes it
// instead. The late node names that neighbour when its sum goes up, or else forwards the result
// when it comes. So it sends only one vector's worth, and receives one.
//
// 3. Sums ahead (`handle_ahead`). A node that is waiting for one rank uses its idle link to send
// the sum of the others. The late rank's input then follows raw, which is never larger than a
// partial sum and often much smaller.
//
// 4. Joining at the root (`handle_local`). If that is the only late node of its row, each sum ahead
// also says that the missing rank will send *directly* to the piece's root. The levels in between
// go on without it, and its input meets the sum of everybody else after one hop. A node that is
// late as a whole does the same with its own sum, if the rest of its row has already sent
// everything.
//
// None of this needs agreement. An addend is in one place at a time and carries the number of ranks
// that it stands for. So whatever path it takes, a sum is complete exactly when the ranks add up.
//
// The one thing that is agreed beforehand is a straggler: see straggler_schedule.hpp.

#include <map>

#include "protocol/schedule/delegation.hpp"
#include "protocol/schedule/grid.hpp"
#include "protocol/schedule/piece_sums.hpp"
#include "protocol/schedule/row_progress.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::protocol {

class GridSchedule final : public Schedule {
 public:
  GridSchedule(OpContext& context, bool adaptive, bool skips_stand_ins);

  void handle_local(uint32_t piece, Addend addend) override;
  bool wants_ahead() const override;
  void handle_ahead(uint32_t piece, Addend addend) override;
  void handle_message(NodeId from, Message&& message) override;
  void handle_task_done(const ReduceTask& task, Payload output) override;
  void handle_grace_over() override;
  void handle_idle() override;
  std::optional<ReduceTask> poll_task(Priority priority) override {
    return sums_.poll_task(priority);
  }
  bool finished() const override { return results_missing_ == 0; }

 private:
  // Another node of this row, or this one.
  struct RowPeer {
    bool present = false;
    std::vector<std::pair<uint32_t, Addend>> held;  // For it, by piece.
  };

  uint32_t position(NodeId node) const { return node - row_nodes_.first; }
  RowPeer& row_peer(NodeId node) { return row_peers_[position(node)]; }
  NodeId row_owner(uint32_t piece) const { return grid_.owner(row_, piece); }
  // The straggler's are left out, since they pass through nobody else's sums.
  uint32_t ranks_in(NodeRange nodes) const;
  uint32_t ranks_on(NodeId node) const { return ranks_in({node, node + 1}); }
  std::vector<uint32_t> ranks_by_position() const;

  // On the way up.
  void handle_contribution(NodeId from, uint32_t piece, Addend addend);
  void route(uint32_t piece, Addend addend);
  PieceSums::Goal goal_of(uint32_t piece) const;
  void accumulate(uint32_t piece, Addend addend);
  void pass_on_if_complete(uint32_t piece);
  void contribute(NodeId to, Urgency urgency, uint32_t piece, Addend addend);

  // Stand-ins.
  void handle_present(NodeId owner);
  NodeId stand_in_for(uint32_t piece) const;
  void divert_if_far_ahead();
  void divert_held();
  void yield_to_better_stand_in(uint32_t piece);
  bool lacks_only_owner(uint32_t piece) const;
  void hand_over(uint32_t piece);
  void tell_ahead(NodeId late);

  // Joining at the root.
  bool may_join_at_root() const;
  void redirect_to_roots(bool arriving);
  void redirect(const std::vector<uint32_t>& pieces, uint32_t ranks);
  void handle_direct(ByteView pieces, uint32_t ranks);

  // On the way down.
  void note_leads();
  NodeId delegate_for(uint32_t piece);
  void note_delegate(NodeId owner, const Contribution& contribution);
  void handle_result(NodeId from, Result result, const Payload& payload);
  void keep_result(uint32_t piece, const Payload& payload);
  void pass_down(uint32_t piece, const Payload& payload);
  // Sends a result down the tree, as this row's owner or as its delegate.
  void distribute(uint32_t piece, const Payload& payload, NodeId has_it);

  OpContext& context_;
  bool adaptive_;
  Grid grid_;
  NodeGroup row_;
  NodeRange row_nodes_;
  uint32_t pieces_owned_;
  RowProgress progress_;
  std::vector<RowPeer> row_peers_;
  PieceSums sums_;
  std::vector<bool> result_awaited_;  // By piece.
  std::vector<bool> goes_direct_;     // By piece: what is left of it goes straight to the root.
  std::vector<uint32_t> ahead_through_row_;  // Pieces sent ahead whose rest goes to the owner.
  uint32_t results_missing_ = 0;
  bool sends_ahead_ = false;
  bool all_direct_ = false;
  bool grace_over_ = false;
  bool far_ahead_ = false;  // Of any owner that is still absent.
  bool contributing_ = false;
  std::optional<Delegation> delegation_;
  std::map<std::pair<uint32_t, NodeId>, NodeId> named_delegates_;  // By piece, and owner below.
};

}  // namespace lc::protocol
