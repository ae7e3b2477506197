#pragma once

// The library's own Players (src/script), one for each rank of a node, with time between their
// calls. Whoever runs the ranks asks for a rank's next *job*, lets its time pass on that rank's
// core, and then finishes it. A job is a row, a message to take, or a write.

#include <deque>

#include "protocol/plan/learner.hpp"
#include "script/cache.hpp"
#include "script/player.hpp"
#include "sim/scripts/sim_slots.hpp"

namespace lc::sim {

class SimPlayers {
 public:
  struct Job {
    Stage stage;
    Duration overhead;  // Before the effort.
    Effort effort;
    Use use;
  };

  SimPlayers(World& world, NodeId node, Cores& cores);
  SimPlayers(const SimPlayers&) = delete;

  // Ranks are named by their local index. `call` must last until the operation has committed.
  void enter(uint32_t rank, Seq seq, const protocol::Operation& operation, OpenCall& call,
             bool stages);
  // The first rank has completed the operation, with or without a script.
  void learn(Seq seq, const protocol::Operation& operation) {
    learner_.follow(seq, operation, *stats_);
  }
  // When an idle rank will find work, even if nothing happens.
  Time next_due() const;

  // Of a rank that gives its private input. Nothing once it has done so.
  std::optional<Job> start_staging(uint32_t rank);
  bool is_staging(uint32_t rank) const;

  std::optional<Job> start_write(uint32_t rank);
  std::optional<Job> start_exchange_row(uint32_t rank);
  std::optional<Job> start_row(uint32_t rank);
  // For the poster, if it has nothing to write.
  std::optional<Job> start_own_fold(uint32_t rank);
  // Returns what the job's row has done, or nothing if it was no row.
  std::optional<script::Action> finish(uint32_t rank);

  SimSlots& slots() { return slots_; }

 private:
  // A play, with the memory that it points to.
  struct OwnedPlay {
    OwnedPlay(const SampleBuffers::Context& context, script::Play its_play);

    script::Play play;
    std::vector<script::Board::Line> lines;
    SampleBuffers buffers;
  };
  struct OpenOperation {
    Seq seq = 0;
    std::optional<SampleFolds> folds;
    std::deque<OwnedPlay> plays;  // Those of all ranks come first.
    size_t common_plays = 0;
    std::vector<const script::Play*> parts;  // All but the agreement.
  };
  struct Row {
    script::Player::Claim claim;
    script::Outcome outcome;
  };
  struct Seat {
    script::Player player;
    script::Player exchanger;  // So that the poster can play its own exchange, and nothing else.
    Seq entered = 0;
    Seq took_closing = 0;  // The latest long operation of whose agreement it has taken a message.
    std::shared_ptr<const script::Script> exchange;  // Null until its first halo.
    std::variant<std::monostate, Row, Transfer, SampleFolds*> in_hand;
  };

  void open(Seq seq, const protocol::Operation& operation, OpenCall& call, bool stages);
  std::optional<Job> start_presum(uint32_t rank);
  Job job_of_fold(uint32_t rank, SampleFolds& folds, Effort effort);
  const script::Play& add_play(OpenOperation& open, OpenCall& call, script::Play play);
  void join_exchange(uint32_t rank, OpenOperation& open, OpenCall& call,
                     const protocol::Operation& operation);
  void mark_phase(const script::Player::Claim& claim);
  void close_committed();
  std::optional<Job> claim(Seat& seat, script::Player& player, script::Player::Reach reach);
  std::optional<Job> take(Seat& seat, script::Player& player, SimSlots::Inbox inbox);
  Duration cost_of_row(const script::Player::Claim& claim) const;
  Duration cost_of_frame(const SlotMessage& message, engine::Event end) const;
  Duration cost_of_take(Seat& seat, const script::Head& head, script::Action action) const;
  uint64_t version() const;

  World& world_;
  NodeId node_;
  const RowCosts& costs_;
  protocol::Ledger& ledger_;
  Places places_;
  SimSlots slots_;
  script::Cache<protocol::Plan> agreements_;
  script::Cache<protocol::Operation> grids_;
  std::deque<OpenOperation> open_;
  protocol::Learner learner_;
  std::unique_ptr<protocol::CommStats> stats_ = std::make_unique<protocol::CommStats>();
  std::deque<Seat> seats_;
  Seq opened_ = 0;
  // These two only spare the simulator the looks of idle ranks that would find nothing.
  uint64_t changes_ = 0;
  std::optional<uint64_t> version_without_rows_;
};

}  // namespace lc::sim
