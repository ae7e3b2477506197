#pragma once

// A node's real Players, one in each rank's process. A row is claimed, made and finished in three
// events, and its buffers and its carrier have points inside those. So a rank may be paused or
// killed anywhere in a row, and then holds its claim. Boards serve again as early as the rules
// allow.
//
// A message goes to any one rank of its node. It may come twice, to two ranks, and its body may be
// damaged. One of the agreement may be lost, and its sender then sends the play's messages again.
//
// In a halo the nodes' last ranks form a ring, and each sends the next the call's right result. A
// parcel goes only to its own rank, and may be lost too.

#include <deque>

#include "recovery/sim/dice.hpp"
#include "recovery/sim/open_operation.hpp"
#include "recovery/sim/scheduler.hpp"
#include "script/player.hpp"

namespace lc::faultsim {

class NodeRanks;
class World;

class NodePlayers {
 public:
  NodePlayers(World& world, NodeId self, NodeRanks& ranks, Scheduler::Action wake_engine);
  ~NodePlayers();

  // The rank has posted an operation that is scripted.
  void join(Rank rank, const OpenOperation& open);
  // An input has come, or a row is done.
  void rouse();
  // The engine may have moved it.
  void notice_ledger();

 private:
  class Buffers;
  class Seat;

  struct Message {
    script::Head head;
    Bytes body;
  };
  // What the node's players share of one play.
  struct Stage {
    std::shared_ptr<const script::Script> script;
    script::Board board;
    std::vector<Bytes> rooms;  // By row.
  };

  // Of the ring: in the node so many places further on.
  Rank last_rank(uint32_t offset = 0) const;
  void prepare_stages();
  void deliver(const Message& message);

  World& world_;
  NodeId self_;
  NodeRanks& ranks_;
  Scheduler::Action wake_engine_;
  Dice dice_;
  Seq ledger_moves_ = 0;
  std::map<std::pair<Seq, script::Topic>, Stage> stages_;
  std::map<std::pair<script::Topic, size_t>, std::vector<script::Board::Line>> boards_;
  std::vector<std::unique_ptr<Seat>> seats_;  // None if nothing is scripted.
};

}  // namespace lc::faultsim
