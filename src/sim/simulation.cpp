#include "sim/simulation.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "sim/node.hpp"

namespace lc::sim {
namespace {

class Simulation final : Fabric::Listener {
 public:
  explicit Simulation(const Scenario& scenario) : world_(scenario, *this) {
    for (NodeId id = 0; id < world_.layout.node_count(); ++id) {
      nodes_.push_back(std::make_unique<Node>(world_, id));
      nodes_.back()->crew.start();
    }
  }

  void run_step() {
    const size_t step = world_.outcome.steps.size();
    while (!world_.close_step()) {
      if (world_.events.run_window()) continue;
      throw Error(LC_ERR_ARGUMENT, fmt::format("step {} never ends: every rank is waiting", step));
    }
  }

  Outcome finish() {
    world_.outcome.pauses = world_.fabric.pauses();
    world_.outcome.events = world_.events.count();
    return std::move(world_.outcome);
  }

 private:
  void on_sent(NodeId id) override {
    nodes_[id]->engine->notify(notice::Sent{});
    nodes_[id]->settle();
  }

  void on_delivered(const Transfer& transfer) override {
    Outcome& outcome = world_.outcome;
    ++outcome.messages;
    outcome.wire_bytes += world_.scenario.machine.fabric.wire_bytes(transfer.bytes);
    (transfer.bulk ? outcome.bulk_queue : outcome.control_queue).add(transfer.queued);
    Node& node = *nodes_[transfer.to];
    node.engine->deliver(transfer);
    node.settle();
  }

  World world_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace

Outcome simulate(const Scenario& scenario, const std::function<void(uint32_t)>& on_step) {
  const auto simulation = std::make_unique<Simulation>(scenario);
  for (uint32_t step = 0; step < scenario.workload.steps; ++step) {
    simulation->run_step();
    if (on_step) on_step(step + 1);
  }
  return simulation->finish();
}

}  // namespace lc::sim
