#pragma once

// The exact sum of a piece whose rounding the first attempt has left in doubt.
//
// Partials of data of a wide range are truncated, and carry a bound on what was dropped
// (sum/section.hpp). The node that rounds a piece can nearly always show that the dropped bits make
// no difference. If it cannot, it becomes the *origin* of a request, which spreads along the
// piece's tree of owners (grid.hpp), so that no new connection is needed. Each node sums its own
// ranks' inputs anew and what comes back from those it has asked, truncating nothing, and answers
// whoever asked it. The origin rounds, and the schedule gets that result as if its own task had
// made it.
//
// The inputs are still there: a rank cannot leave an allreduce before it has every piece. And all
// have been entered, or the first attempt could not have ended.

#include <map>

#include "protocol/core/ledger.hpp"
#include "protocol/schedule/grid.hpp"
#include "protocol/schedule/piece_sums.hpp"

namespace lc::protocol {

// Whether the partials of this operation may be truncated. It has been scheduled, on several nodes.
inline bool can_refetch(Algorithm algorithm, const Operation& operation) {
  return follows_arrivals(algorithm) && operation.call.kind == Kind::kAllreduce &&
         !operation.is_butterfly();
}

class Refetcher {
 public:
  Refetcher(OpContext& context, Schedule& schedule);

  static bool handles(const Message& message);

  // The schedule's final task has ended in doubt.
  void start(const ReduceTask& in_doubt);
  // The piece number and the payload have been checked.
  void handle_message(NodeId from, Message&& message);
  void handle_task_done(const ReduceTask& task, Payload output);
  std::optional<ReduceTask> poll_task();

  // Whether so many pieces have needed this that truncating them was a loss.
  bool is_frequent() const;

 private:
  struct Request {
    NodeId asker;  // This node, at the origin.
    PieceSums::Goal goal;
    std::vector<NodeId> awaited;
    ReduceTask in_doubt;  // At the origin.
  };

  uint32_t ranks_behind(const Grid::Branch& branch, uint32_t piece) const;
  void handle_request(NodeId asker, uint32_t piece, const ReduceTask& in_doubt);
  void answer_if_complete(uint32_t piece);

  OpContext& context_;
  Schedule& schedule_;
  Grid grid_;
  std::map<uint32_t, Request> requests_;  // By piece.
  PieceSums sums_;
};

// Data that cancels across nodes, or whose elements differ in scale, is refetched every time. So a
// node that has seen that stops truncating for a while, and for longer each time. Nodes need not
// agree on it, though all see the same requests.
class TruncationPauses {
 public:
  // As the operation commits.
  void note(Seq seq, const Refetcher& refetcher, Ledger& ledger);

 private:
  Seq next_operations_ = 64;
};

}  // namespace lc::protocol
