#pragma once

// An allreduce by the stages of butterfly.hpp.
//
// No partial is truncated, since there is no root to refetch it. Each payload is needed by its
// receiver, and so by the commit.

#include "protocol/schedule/butterfly.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::protocol {

class ButterflySchedule final : public Schedule {
 public:
  explicit ButterflySchedule(OpContext& context);

  void restart() override;
  void handle_local(uint32_t piece, Addend addend) override;
  void handle_message(NodeId from, Message&& message) override;
  void handle_task_done(const ReduceTask& task, Payload output) override;
  std::optional<ReduceTask> poll_task(Priority priority) override;
  bool finished() const override { return results_missing_ == 0; }

 private:
  using Source = Butterfly::Source;
  using Stage = Butterfly::Stage;
  struct Piece {
    uint32_t stage = 0;
    std::optional<Addend> own;       // That stage's, unless a task has it or has yet to make it.
    std::optional<NodeId> given_to;  // Until its result is back.
  };
  // What one source has sent for one piece.
  struct Slot {
    Addend addend{};
    bool filled = false;
  };

  std::span<Slot> slots_of(uint32_t piece, const Stage& stage);
  void begin_stage(uint32_t piece, Addend own);
  void queue_if_complete(uint32_t piece);
  void finish(uint32_t piece, const Payload& result);

  OpContext& context_;
  const Butterfly butterfly_;
  const std::span<const Stage> stages_ = butterfly_.stages();
  const std::span<const Source> sources_ = butterfly_.sources();
  std::vector<Piece> pieces_;
  std::vector<Slot> slots_;                        // By piece, and then by source.
  std::vector<std::pair<uint32_t, Addend>> held_;  // Local pieces that wait for each other.
  Fifo<uint32_t> complete_;
  uint32_t results_missing_ = 0;
};

}  // namespace lc::protocol
