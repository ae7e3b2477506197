#pragma once

// The schedule of the *straggler*: a node that the plan expects to come last
// (straggler_forecast.hpp).
//
// The other nodes run the grid without it, and each root sends it the exact sum of everybody else
// instead of a result. That happens while the straggler still computes. It adds the inputs of its
// own early ranks as soon as it has them, so when the late rank comes, one pass over its input
// gives the rounded result, with no wait for the wire. Each piece then goes back to its root, which
// distributes it as if it had made it.
//
// If the node is not last after all, its sums simply wait for the others'. That costs two hops, and
// a link that carries partials, which are wider than results.

#include "protocol/core/op_context.hpp"
#include "protocol/schedule/piece_sums.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::protocol {

class StragglerSchedule final : public Schedule {
 public:
  explicit StragglerSchedule(OpContext& context);

  void restart() override;
  void handle_local(uint32_t piece, Addend addend) override { add(piece, std::move(addend)); }
  bool wants_ahead() const override { return true; }
  void handle_ahead(uint32_t piece, Addend addend) override;
  void handle_message(NodeId from, Message&& message) override;
  void handle_task_done(const ReduceTask& task, Payload output) override;
  std::optional<ReduceTask> poll_task(Priority priority) override {
    return sums_.poll_task(priority);
  }
  bool finished() const override { return results_missing_ == 0; }

 private:
  void add(uint32_t piece, Addend addend);

  OpContext& context_;
  std::vector<NodeId> roots_;  // By piece: who sent the others' sum.
  PieceSums sums_;
  uint32_t results_missing_;
};

}  // namespace lc::protocol
