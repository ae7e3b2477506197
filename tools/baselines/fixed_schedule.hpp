#pragma once

// Takes every piece along its path. Pieces do not wait for each other, so there are no rounds
// in time, and the way down overlaps the way up.
//
// Sums are made in the order of the steps, which makes plain additions repeatable. A task fuses as
// many steps as have come in, so a node with spare cores has only one addend left for the last.

#include <deque>
#include <functional>

#include "baselines/piece_path.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::baselines {

using protocol::Addend;
using protocol::Message;
using protocol::OpContext;
using protocol::Payload;
using protocol::Priority;
using protocol::ReduceTask;

class FixedSchedule final : public protocol::Schedule {
 public:
  FixedSchedule(OpContext& context, const std::function<PiecePath(uint32_t piece)>& path_of);

  void restart() override;
  void handle_local(uint32_t piece, Addend addend) override;
  void handle_message(NodeId from, Message&& message) override;
  void handle_task_done(const ReduceTask& task, Payload output) override;
  std::optional<ReduceTask> poll_task(Priority priority) override;
  // A result holds this node's own sums, so by then those that it gave away have arrived. One that
  // it swapped may not have, and a raw one lies in its rank's own buffer.
  bool finished() const override {
    return results_missing_ == 0 && (!swapped_raw_input_ || context_.drained());
  }

 private:
  struct Progress {
    PiecePath steps;
    std::vector<Addend> received;  // By step. Without a payload until it comes, and after its task.
    std::optional<Addend> sum;     // Absent before the local ranks', during a task, and once given.
    uint32_t next_step = 0;
    bool has_result = false;

    // Where the steps that can be fused with the next one end: the sum must be sent before more.
    uint32_t fusable_end() const;
    // Where those of them end whose addends are here.
    uint32_t ready_end() const;
  };

  void proceed(uint32_t piece, Addend sum);
  void offer_task(uint32_t piece);
  void handle_result(uint32_t piece, const Payload& payload);

  OpContext& context_;
  std::vector<Progress> progress_;  // By piece.
  uint32_t results_missing_;
  bool swapped_raw_input_ = false;
  std::deque<uint32_t> needed_;  // Both may hold pieces that have since been served.
  std::deque<uint32_t> spare_;
};

}  // namespace lc::baselines
