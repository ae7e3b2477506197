#pragma once

#include "sim/host/cores.hpp"
#include "sim/network/stack.hpp"
#include "sim/node/sim_engine.hpp"
#include "sim/node/sim_ranks.hpp"
#include "sim/scripts/sim_players.hpp"

namespace lc::sim {

// One machine, and what runs on it.
class Node {
 public:
  Node(World& world, NodeId self, const Stack::Deliver& deliver)
      : id(self),
        ledger(world.ledgers.of(self)),
        cores(world, self, world.layout.ranks_on(self).size()),
        stack(world.host.stack ? std::make_unique<Stack>(world, self, cores, deliver) : nullptr),
        memory(world, *this),
        players(world.scenario.has_scripts() ? std::make_unique<SimPlayers>(world, self, cores)
                                             : nullptr),
        ranks(world, *this) {
    for (uint32_t number = 0; world.layout.node_count() > 1 && number < world.engines; ++number)
      engines.push_back(std::make_unique<SimEngine>(world, *this, number));
  }
  Node(const Node&) = delete;

  // Starts whatever can start. Every event on the node ends with this.
  void settle() {
    ranks.note_sleepers();
    do {
      for (const auto& engine : engines) engine->proceed();
    } while (std::exchange(engine_woke_another, false));
    ranks.dispatch();
  }
  void wake_engines() const {
    for (const auto& engine : engines) engine->wake();
  }

  // See Events::set_prefetcher.
  void prefetch(uint32_t stage) const {
    if (stage == 0) return lc::prefetch(this, sizeof *this);
    stage == 1 ? ranks.prefetch() : memory.prefetch();
    for (const auto& engine : engines)
      stage == 1 ? lc::prefetch(engine.get(), sizeof *engine) : engine->prefetch_messages();
  }

  const NodeId id;
  protocol::Ledger& ledger;
  Cores cores;
  const std::unique_ptr<Stack> stack;
  SimMemory memory;
  const std::unique_ptr<SimPlayers> players;
  std::vector<std::unique_ptr<SimEngine>> engines;  // By engine. None if the job has one node.
  bool engine_woke_another = false;
  SimRanks ranks;
};

}  // namespace lc::sim
