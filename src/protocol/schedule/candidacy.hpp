#pragma once

// How the nodes of a single row find out, within an operation, that one of them alone is late, and
// make it the straggler (grid_schedule.hpp).
//
// A node that has waited a while for one of its ranks *asks* the others whether they have arrived.
// Each says so once it has, and meanwhile holds back what it has for the asker's pieces. If all
// have answered and the rank is still missing, the node *claims* to be the straggler. If the rank
// comes first, or an answer takes too long, it *withdraws*, and nothing has changed.
//
// Only a node that has not arrived claims, and only one that has arrived answers. So of two claims
// each would have to come after the other, and there is one at most. Nobody else need agree: a node
// that has not heard yet only waits.

#include <array>

#include "protocol/core/op_context.hpp"
#include "protocol/plan/patience.hpp"

namespace lc::protocol {

class Candidacy {
 public:
  // Whether any node may ask in this operation.
  static bool is_possible(const OpContext& context);

  // The node's first rank has just entered.
  void start(Time now, Patience patience);
  Time poll_timeout() const { return timeout_; }
  void handle_timeout(OpContext& context);
  void handle_arrival(OpContext& context);
  void handle_message(OpContext& context, NodeId from, Standing standing);

  // This node has sent that one a contribution, or has taken one to sum, if it is that one.
  void note_addend(NodeId summer, uint32_t piece);
  // Whether it may still claim, and so must send none of its inputs.
  bool is_undecided() const { return stage_ != Stage::kOver; }
  // Whether contributions for that node must wait.
  bool holds_for(NodeId node) const {
    return node < kMostNodes && (asking_ & ~settled_) >> node & 1;
  }

  struct Claim {
    NodeId node;
    uint32_t kept_pieces;  // It remains the owner of its pieces below this.
  };
  const std::optional<Claim>& claim() const { return claim_; }

 private:
  // Among more, the late node is not the limit, and the messages cost more than a claim saves.
  static constexpr uint32_t kMostNodes = 8;

  enum class Stage : uint8_t { kWaiting, kAsking, kOver };

  void withdraw(OpContext& context);
  void answer(OpContext& context, NodeId asker) const;
  void count_answer(OpContext& context, NodeId from, uint32_t pieces_sent);
  static void tell_all(OpContext& context, Standing standing);

  Stage stage_ = Stage::kOver;
  bool arrived_ = false;
  Time timeout_ = kNever;
  Duration for_answers_{0};
  // Each of these has a bit for each node. Messages may overtake each other, so none is cleared.
  uint32_t asking_ = 0;
  uint32_t settled_ = 0;
  uint32_t answered_ = 0;
  std::array<uint16_t, kMostNodes> addends_end_{};  // By summer: just past the furthest piece.
  std::optional<Claim> claim_;
};

}  // namespace lc::protocol
