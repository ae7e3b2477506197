#pragma once

// The library's own Players (src/script), one for each rank of a node, with time between their
// calls. Whoever runs the ranks asks for a rank's next *job*, lets its time pass on that rank's
// core, and then finishes it. A job is a row, a message to take, or a write.

#include <deque>

#include "script/cache.hpp"
#include "script/player.hpp"
#include "sim/scripts/sim_slots.hpp"

namespace lc::sim {

// Throws lc::Error if the scenario has anything that the model cannot play from scripts.
void check_scripts(const Scenario& scenario);

class SimPlayers {
 public:
  struct Job {
    Stage stage;
    Duration overhead;  // Before the effort.
    Effort effort;
  };

  SimPlayers(World& world, NodeId node, Cores& cores);
  SimPlayers(const SimPlayers&) = delete;

  // Ranks are named by their local index. `call` must last until the operation has committed.
  void enter(uint32_t rank, Seq seq, const protocol::Operation& operation, OpenCall& call);
  void note_new_inputs() { ++changes_; }

  std::optional<Job> start_write(uint32_t rank);
  std::optional<Job> start_row(uint32_t rank);
  // Returns what the job's row has done, or nothing after a write.
  std::optional<script::Action> finish(uint32_t rank);

  SimSlots& slots() { return slots_; }

 private:
  // A play, with the memory that it points to.
  struct OwnedPlay {
    OwnedPlay(SimPlayers& node, OpenCall& call, script::Play its_play, const script::Play* pieces);

    script::Play play;
    std::vector<script::Board::Line> lines;
    SampleBuffers buffers;
  };
  struct Row {
    script::Player::Claim claim;
    script::Outcome outcome;
  };
  struct Seat {
    script::Player player;
    Seq entered = 0;
    std::variant<std::monostate, Row, Transfer> in_hand;
  };

  void open(Seq seq, const protocol::Operation& operation, OpenCall& call);
  void close_committed();
  std::optional<Job> claim(Seat& seat, script::Player::Reach reach);
  std::optional<Job> take(Seat& seat, SimSlots::Inbox inbox);
  uint64_t version() const;

  World& world_;
  NodeId node_;
  const RowCosts& costs_;
  protocol::Ledger& ledger_;
  Places places_;
  SimSlots slots_;
  script::Cache<uint32_t> agreements_;  // By radix.
  script::Cache<protocol::Operation> grids_;
  std::deque<OwnedPlay> plays_;
  std::deque<Seat> seats_;
  Seq opened_ = 0;
  // These two only spare the simulator the looks of idle ranks that would find nothing.
  uint64_t changes_ = 0;
  std::optional<uint64_t> version_without_rows_;
};

}  // namespace lc::sim
