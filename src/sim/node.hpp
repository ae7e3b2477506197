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
        cores(world, self, world.layout.ranks_on(self).size()),
        stack(world.host.stack ? std::make_unique<Stack>(world, self, cores, deliver) : nullptr),
        engine(world.layout.node_count() > 1 ? std::make_unique<Engine>(world, *this) : nullptr),
        workbench(world, self, ledger, engine.get()),
        crew(world, *this) {}
  Node(const Node&) = delete;

  // Starts whatever can start. Every event on the node ends with this.
  void settle() {
    if (engine) engine->catch_up();
    if (engine && cores.take_turns() && engine->send_first()) return;
    crew.dispatch();
    if (engine) engine->proceed();
  }

  const NodeId id;
  Cores cores;
  const std::unique_ptr<Stack> stack;
  const std::unique_ptr<Engine> engine;
  Workbench workbench;
  Crew crew;
  protocol::Ledger ledger{};
};

}  // namespace lc::sim
