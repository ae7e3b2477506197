#pragma once

// An allreduce of a short vector, for a network on which messages cost more than their bytes.
//
// The nodes are cut into two equal *groups*, those again, and so on down to single nodes. A node
// works its way up in *stages*. It begins each with the sum of its own group, sends that to a node
// or two of the sibling group, and adds what one node of that has sent. After the last
// stage every node has everybody's sum, and rounds it itself. Sums are exact, so all get the same
// bits. The grid's way back is saved, and most of its messages, for more bytes and more sums.
//
// To save those in turn, the pieces of a longer vector are dealt into *slices*, and the first
// stages *scatter* them: a node gives a half or two thirds of its pieces away, and goes on with the
// rest. Their results come back the same way. This is recursive halving and doubling.
//
// No partial is truncated, since there is no root to refetch it. Each payload is needed by its
// receiver, and so by the commit.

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
  struct Source {
    NodeId node;
    uint32_t ranks;
  };
  struct Stage {
    std::vector<NodeId> targets;
    uint32_t first_source = 0;
    uint32_t end_source = 0;
    // If it scatters, the node that goes on with each piece. The list repeats.
    std::vector<NodeId> keepers;
  };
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

  void add_scattering_stages();
  void add_stages(NodeRange nodes);
  std::span<Slot> slots_of(uint32_t piece, const Stage& stage);
  void begin_stage(uint32_t piece, Addend own);
  void queue_if_complete(uint32_t piece);
  void finish(uint32_t piece, const Payload& result);

  OpContext& context_;
  const uint32_t slices_;
  std::vector<Stage> stages_;
  std::vector<Source> sources_;
  std::vector<Piece> pieces_;
  std::vector<Slot> slots_;                        // By piece, and then by source.
  std::vector<std::pair<uint32_t, Addend>> held_;  // Local pieces that wait for each other.
  Fifo<uint32_t> complete_;
  uint32_t results_missing_ = 0;
};

}  // namespace lc::protocol
