#pragma once

// The addends that a node holds for each piece, and the tasks that shrink them to one. Tasks are
// formed when a core asks for one, so they fuse what has come by then. Several may run for one
// piece.

#include <utility>

#include "base/fifo.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::protocol {

class PieceSums {
 public:
  // What a piece is waiting for.
  struct Goal {
    uint32_t ranks;
    bool final;    // Whether the complete sum is the result.
    bool at_root;  // If so, it also waits for the ranks that come straight here.
  };

  // `stages` are the ranks of each group that this node may sum for on the way to a larger one.
  // Such a group is complete a hop before the next, so it is worth a spare task.
  explicit PieceSums(std::vector<uint32_t> stages = {}) : stages_(std::move(stages)) {}

  // Forgets every piece, and keeps the memory.
  void restart();

  // Returns false if the piece then has more ranks than its goal, and so can never be complete.
  bool add(uint32_t piece, Goal goal, Addend addend);
  // From now on, a sum below the root is complete if it lacks no more than so many ranks.
  void excuse(uint32_t ranks);
  // For all the sums under way. No rank is excused any more.
  void change_goals(Goal goal);
  uint32_t excused_ranks() const { return excused_ranks_; }
  void handle_task_done(const ReduceTask& task, Payload output);
  // Makes every piece with several addends worth a spare task.
  void handle_idle();
  std::optional<ReduceTask> poll_task(Priority priority);

  // Removes the piece's sum if it is complete, in one addend, and no task is left to do for it.
  std::optional<Addend> take_complete(uint32_t piece);
  bool is_taken(uint32_t piece) const { return piece < places_.size() && places_[piece] == kTaken; }

 private:
  struct Counts {
    Goal goal{};
    uint32_t ranks = 0;  // Including those in running tasks.
    uint32_t direct_ranks = 0;
    uint32_t running = 0;
    bool rounded = false;
    bool passed_stage = false;  // Since its last task.
  };
  struct Sum : Counts {
    std::vector<Addend> addends;
  };

  static constexpr uint16_t kNoPlace = UINT16_MAX;
  static constexpr uint16_t kTaken = kNoPlace - 1;

  const Sum* find(uint32_t piece) const {
    return piece < places_.size() && places_[piece] < kTaken ? &sums_[places_[piece]] : nullptr;
  }
  Sum* find(uint32_t piece) { return const_cast<Sum*>(std::as_const(*this).find(piece)); }
  Sum& find_or_add(uint32_t piece);
  bool lacks_only_late(const Sum& sum) const {
    return sum.ranks + sum.direct_ranks + excused_ranks_ >= sum.goal.ranks;
  }
  bool is_complete(const Sum& sum) const;
  bool has_work(const Sum& sum) const;
  void enqueue(uint32_t piece, const Sum& sum);
  std::optional<ReduceTask> start_task(uint32_t piece, Sum& sum);

  // Few pieces are being summed at a time, so a place is used again while it is in the cache.
  std::vector<Sum> sums_;
  std::vector<uint16_t> places_;  // Into those, by piece.
  std::vector<uint16_t> vacant_;
  Fifo<uint32_t> needed_;  // Both may hold pieces that have since been served.
  Fifo<uint32_t> spare_;
  uint32_t excused_ranks_ = 0;
  std::vector<uint32_t> stages_;
};

}  // namespace lc::protocol
