#pragma once

// A node's ranks, as its NodeEngine sees them. Each posts its inputs, and while it waits it claims
// folds from the real FoldBoard and tasks from the real TaskQueue. It reads the addends only at the
// end of such a *job*, and in its own process. So a rank that is paused or killed holds its claim,
// and after a pause it finds whatever has become of the inputs.

#include <deque>

#include "engine/node.hpp"
#include "recovery/sim/dice.hpp"
#include "recovery/sim/node_players.hpp"
#include "recovery/sim/open_operation.hpp"
#include "recovery/sim/scheduler.hpp"

namespace lc::faultsim {

class World;

class NodeRanks final : public engine::NodeMemory, public engine::NodeCores {
 public:
  NodeRanks(World& world, NodeId self, Dice& dice, Scheduler::Action wake_engine);

  // That rank's program has started a call.
  void handle_call(Rank rank);

  // By the engine, or by a player.
  void note_commit(Seq seq);

  NodePlayers& players() { return players_; }
  engine::TaskQueue& tasks() { return queue_; }
  protocol::TestResults& results() { return results_; }
  const protocol::TestResults& results() const { return results_; }
  // Whether sleeping ranks have yet to be told of a commit.
  bool lack_a_wake_up() const { return lack_a_wake_up_; }

 private:
  using Job = Scheduler::Action;

  struct Worker {
    Rank rank;
    Seq posted = 0;
    uint32_t ticket = 0;  // In that operation.
    Time posted_at{0};
    bool awake = false;
  };
  struct Place {
    protocol::ReduceTask task;
    protocol::Payload output;
  };

  bool is_scripted(Seq seq) override;
  engine::OpView* find(Seq seq) override;
  Rank halo(Seq seq, uint32_t ticket, protocol::HaloLists& lists) override;
  protocol::Arrivals arrivals(Seq seq) override;
  std::vector<Rank> absent_ranks(Seq seq) override;
  protocol::Payload input(Seq seq, uint32_t ticket, uint32_t piece) override;
  protocol::Payload partial(Seq seq, uint32_t position, protocol::FoldedPiece folded) override;
  ByteView small_partial(Seq seq, protocol::FoldedPiece folded) override;
  void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) override;
  protocol::Payload halo_payload(Seq seq, uint64_t place, uint64_t bytes) override;
  void store_halo(Seq seq, Rank rank, uint32_t index, const protocol::Payload& payload,
                  uint64_t offset) override;
  void committed(Seq seq) override;

  void prepare_task(uint32_t place, const protocol::ReduceTask& task) override;
  protocol::Payload take_output(uint32_t place, const protocol::ReduceTask& task) override;
  uint32_t awake_ranks() override { return std::ranges::count(workers_, true, &Worker::awake); }
  bool any_rank_sleeps() override { return awake_ranks() < workers_.size(); }
  void wake_ranks(uint32_t count) override;
  void wake_engine(uint32_t /*number*/) override { wake_engine_(); }
  bool run_task() override { return run_on_engine(claim_task()); }
  bool fold_final(Seq last) override { return run_on_engine(claim_fold(last, /*early=*/false)); }
  protocol::Payload pack(const protocol::Payload& doubles) override;
  // The pieces are too short for the library's samples, and either answer must give the right sum.
  bool seem_mostly_zeros(const protocol::Payload& /*doubles*/) override {
    return dice_.percent(50);
  }

  OpenOperation& open(Seq seq);
  void rouse(Worker& worker);
  void rouse_spinners();
  void work(Worker& worker);
  bool has_more_to_post(const Worker& worker) const;
  bool is_staging(const Worker& worker) const;
  void post(Worker& worker);
  Job claim_job(Worker& worker);
  Job claim_task();
  Job claim_fold(Seq last, bool early);
  bool run_on_engine(const Job& job);

  World& world_;
  NodeId self_;
  Dice& dice_;
  Scheduler::Action wake_engine_;
  const protocol::Ledger& ledger_;
  bool leave_all_to_engine_;  // As ranks do that compute until their calls have ended.
  std::vector<Worker> workers_;
  std::deque<OpenOperation> operations_;  // From the first.
  engine::TaskQueue queue_{};
  std::map<uint32_t, Place> places_;  // Those that are occupied.
  protocol::TestResults results_;
  NodePlayers players_;
  bool lack_a_wake_up_ = false;
};

}  // namespace lc::faultsim
