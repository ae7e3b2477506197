#pragma once

// What a node's ranks would keep in shared memory: its open operations, and the summing that any of
// its threads may do for all.

#include <memory>
#include <ranges>

#include "base/cache.hpp"
#include "engine/halo_bundles.hpp"
#include "engine/node.hpp"
#include "engine/stripe_board.hpp"
#include "engine/take_queue.hpp"
#include "sim/node/sim_op.hpp"

namespace lc::sim {

class Node;

// A fold, a task, or a take of a payload out of its slot. Its output is computed at the start, and
// published when its time is up.
struct Work {
  struct TaskPlace {
    uint32_t engine;
    uint32_t place;
  };
  struct Take {
    uint32_t engine;
    engine::TakeOrder order;
    uint64_t number;
  };

  Seq seq;
  uint32_t piece;
  std::variant<protocol::Fold, TaskPlace, Take> what;
  protocol::Payload output;
  Effort effort;
  Time start;
  bool only_divides = false;  // The fold has been left to the domains.

  Stage stage() const {
    return std::array{Stage::kFold, Stage::kSum, Stage::kMessageCpu}[what.index()];
  }
};

class SimMemory final : public engine::NodeMemory {
 public:
  SimMemory(World& world, Node& node);

  SimOp& op_state(Seq seq) { return *op_states_[seq - completed_ - 1]; }
  void prefetch() const {
    if (!op_states_.empty()) lc::prefetch(op_states_.back().get(), sizeof(SimOp));
  }
  bool is_open(Seq seq) const { return seq <= opened_; }
  Seq opened() const { return opened_; }
  Seq committed() const { return committed_; }
  // By every rank.
  Seq completed() const { return completed_; }

  // These three are a rank's part in an operation. The first returns its ticket.
  uint32_t enter(Seq seq, Rank rank, Duration stride);
  void set_ready(Seq seq, uint32_t ticket, uint32_t ready, uint32_t passed);
  void finish(Seq seq, Rank rank);
  void committed(Seq seq) override;

  engine::StripeBoard& stripes() { return stripes_; }
  engine::TaskQueue& tasks(uint32_t number) { return tasks_[number].queue; }
  void prepare_task(Work::TaskPlace place, const protocol::ReduceTask& task);
  protocol::Payload take_output(Work::TaskPlace place) { return std::move(work_at(place).output); }
  engine::TakeBoard& takes(uint32_t number) { return tasks_[number].takes; }
  // What a rank pays to seal so many bytes that it has made.
  Effort sealing(uint64_t bytes) const;
  // Adds the cost of trying to `effort`. Nothing if it does not pay.
  protocol::Payload pack(const protocol::Payload& doubles, Effort& effort) const;

  bool has_tasks() const {
    return std::ranges::any_of(tasks_, [](const Tasks& some) { return some.queue.waiting() > 0; });
  }
  bool has_takes() const {
    return std::ranges::any_of(tasks_,
                               [](const Tasks& some) { return some.takes.has_unclaimed(); });
  }
  bool may_have_finals() const { return may_have_finals_; }
  std::optional<Work> claim_task();
  std::optional<Work> claim_task_of(uint32_t engine);
  std::optional<Work> claim_onward_take() { return claim_take(engine::TakeOrder::kOnward); }
  std::optional<Work> claim_staying_take() { return claim_take(engine::TakeOrder::kStaying); }
  std::optional<Work> claim_take_of(uint32_t engine, engine::TakeOrder order);
  std::optional<Work> claim_final();
  bool has_domains() const { return !domains_.empty(); }
  std::optional<Work> claim_domain_sum(uint32_t local_index);
  std::optional<Work> claim_for_engine();
  std::optional<Work> claim_early();
  Work prepare(SimOp& op_state, const protocol::Fold& fold);
  // When an early fold may turn up without anything else happening.
  Time early_due() const { return early_due_; }
  // The caller must also do the work that this may return.
  std::optional<Work> publish(Work work);

  // Work that has just ended. `rank` is -1 for the engine.
  void record(const Work& work, int64_t rank);

  // Whether an operation has committed, or a piece of a result has come, since the last call.
  bool take_news() { return std::exchange(news_, false); }

 private:
  struct Tasks {
    engine::TaskQueue queue{};
    std::vector<Work> work;  // By place.
    engine::TakeBoard takes{};
  };

  std::optional<Work> claim_take(engine::TakeOrder order);
  Work& work_at(Work::TaskPlace at) { return tasks_[at.engine].work[at.place]; }

  bool is_scripted(Seq seq) override { return is_open(seq) && op_state(seq).scripted; }
  engine::OpView* find(Seq seq) override {
    return is_open(seq) && !op_state(seq).scripted ? &op_state(seq) : nullptr;
  }
  Rank halo(Seq seq, uint32_t ticket, protocol::HaloLists& lists) override;
  protocol::Arrivals arrivals(Seq seq) override { return op_state(seq).arrivals(); }
  std::vector<Rank> absent_ranks(Seq seq) override;
  protocol::Payload input(Seq seq, uint32_t ticket, uint32_t piece) override;
  protocol::Payload partial(Seq seq, uint32_t position, protocol::FoldedPiece folded) override;
  ByteView small_partial(Seq seq, protocol::FoldedPiece folded) override;
  void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) override;
  protocol::Payload halo_payload(Seq seq, uint64_t place, uint64_t bytes) override;
  void store_halo(Seq seq, Rank rank, uint32_t index, const protocol::Payload& payload,
                  uint64_t offset) override;

  // Scripts have folds of their own.
  auto uncommitted() const {
    return std::span(op_states_).subspan(committed_ - completed_) |
           std::views::filter([](const std::unique_ptr<SimOp>& open) { return !open->scripted; });
  }
  void prepare_divided(Work& work, SimOp& op_state, const protocol::Fold& fold, sum::Form form);
  void combine(Work& work, std::span<const protocol::Addend> addends, std::span<const Rank> ranks,
               sum::Form form, sum::Truncation truncation);
  void finish_alone(SimOp& op_state, uint32_t position);

  std::vector<Tasks> tasks_;  // By engine.
  World& world_;
  Node& node_;
  std::vector<engine::HaloBundles> halo_bundles_;  // By team.
  std::vector<uint32_t> domains_;                  // By local index, if there are several.
  std::vector<std::unique_ptr<SimOp>> op_states_;  // Until every rank has finished with them.
  protocol::Shapes call_shapes_{};                 // Of the call that was opened last.
  Seq opened_ = 0;
  Seq committed_ = 0;
  Seq completed_ = 0;
  bool news_ = false;
  bool may_have_finals_ = false;
  Time early_due_ = kNever;
  bool outputs_are_news_;  // Whether a rank has any use for one before the commit.
  Duration early_fold_delay_;
  engine::StripeBoard stripes_{};
};

}  // namespace lc::sim
