#pragma once

#include "sim/cores.hpp"
#include "sim/crew.hpp"
#include "sim/engine.hpp"
#include "sim/stack.hpp"

namespace lc::sim {

// One machine, and what runs on it.
class Node {
 public:
  Node(World& world, NodeId self, const Stack::Deliver& deliver)
      : id(self),
        ledger(world.ledgers.of(self)),
        cores(world, self, world.layout.ranks_on(self).size()),
        stack(world.host.stack ? std::make_unique<Stack>(world, self, cores, deliver) : nullptr),
        workbench(world, *this),
        engine(world.layout.node_count() > 1 ? std::make_unique<Engine>(world, *this) : nullptr),
        crew(world, *this) {}
  Node(const Node&) = delete;

  // Starts whatever can start. Every event on the node ends with this.
  void settle() {
    crew.note_sleepers();
    if (engine) engine->proceed();
    crew.dispatch();
  }
  void wake_engine() const {
    if (engine) engine->wake();
  }

  const NodeId id;
  protocol::Ledger& ledger;
  Cores cores;
  const std::unique_ptr<Stack> stack;
  Workbench workbench;
  const std::unique_ptr<Engine> engine;  // None if the job has a single node.
  Crew crew;
};

}  // namespace lc::sim
