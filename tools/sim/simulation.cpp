#include "sim/simulation.hpp"

#include <fmt/format.h>

#include "base/cache.hpp"
#include "base/error.hpp"
#include "sim/footprint.hpp"
#include "sim/node/watchdogs.hpp"

namespace lc::sim {
namespace {

// Watchdogs never run out of events, so with faults a hang shows as this many timeouts of nothing.
constexpr int kTimeoutsOfAHang = 10;

class Simulation final : Fabric::Listener {
 public:
  explicit Simulation(const Scenario& scenario) : world_(scenario, *this) {
    const auto on_message = [this](const Transfer& message) { deliver(message); };
    for (NodeId id = 0; id < world_.layout.node_count(); ++id) {
      nodes_.push_back(std::make_unique<Node>(world_, id, on_message));
      nodes_.back()->ranks.start();
    }
    world_.events.set_prefetcher(
        [this](NodeId id, uint32_t stage) { nodes_[id]->prefetch(stage); });
  }

  // Ends the warm-up. The bursts start again, so that its length does not decide which are met.
  void start_clock() {
    const Scenario& scenario = world_.scenario;
    if (scenario.warmup_steps > 0) origin_ = world_.outcome.steps.back().end;
    world_.start_bursts(origin_);
    world_.forget_load();
    pauses_in_warmup_ = world_.fabric.pauses();
    losses_in_warmup_ = world_.fabric.losses();
    if (scenario.faults.empty()) return;
    watchdogs_.emplace(world_, nodes_);
    for (Fault fault : scenario.faults) {
      fault.start = std::max(origin_ + fault.start, world_.now());
      if (fault.end != kNever) fault.end = std::max(origin_ + fault.end, fault.start);
      schedule(faults_.emplace_back(fault));
    }
  }

  // Returns false if, instead, every rank has had an error or has been killed.
  bool run_step() {
    while (!world_.close_step()) {
      if (world_.ranks_stopped == world_.layout.rank_count()) return false;
      if (!world_.events.run_window() || is_hung()) {
        throw Error(LC_ERR_FAILED, fmt::format("step {} never ends: every rank is waiting",
                                               world_.outcome.steps.size()));
      }
      if (world_.recorder && world_.recorder->wants_links(world_.now())) sample_links();
    }
    return true;
  }

  Outcome finish() {
    world_.gather_totals();
    Outcome& outcome = world_.outcome;
    outcome.steps.erase(outcome.steps.begin(),
                        outcome.steps.begin() + world_.scenario.warmup_steps);
    for (StepOutcome& step : outcome.steps) {
      step.last_arrival -= origin_;
      step.end -= origin_;
    }
    for (Failure& failure : outcome.failures) {
      failure.at -= origin_;
      // A plain error for an operation that succeeded elsewhere is as wrong as a wrong sum.
      const bool split = !failure.in_doubt && failure.operation <= outcome.last_success;
      outcome.wrong += split && is_agreed(world_.algorithm);
    }
    outcome.load.pauses = world_.fabric.pauses() - pauses_in_warmup_;
    outcome.load.losses = world_.fabric.losses() - losses_in_warmup_;
    for (const auto& node : nodes_) {
      std::ranges::transform(outcome.uses, node->ledger.mechanisms().uses(), outcome.uses.begin(),
                             std::plus());
    }
    outcome.events = world_.events.count();
    if (world_.recorder) outcome.record = world_.recorder->take();
    return std::move(outcome);
  }

 private:
  struct Suspension {
    Rank rank;
    Time end;
  };

  void on_sent(NodeId id, uint32_t receipt) override {
    if (nodes_[id]->stack) return;  // Its engine has not waited for this.
    if ((receipt & kSlotReceipt) != 0) {
      nodes_[id]->players->slots().note_acknowledged(receipt);
      nodes_[id]->ranks.wake(SimRanks::kAll);
    } else {
      nodes_[id]->engines[SimEngine::number_of(receipt)]->note_gone(receipt);
    }
    nodes_[id]->settle();
  }

  void on_lost(NodeId from, NodeId to) override {
    for (const auto& engine : nodes_[from]->engines) engine->note_loss(to);
  }

  void on_delivered(const Transfer& transfer) override {
    Stack* stack = transfer.datagram ? nullptr : nodes_[transfer.to]->stack.get();
    stack ? stack->receive(transfer) : deliver(transfer);
  }

  void deliver(const Transfer& transfer) {
    if (const Time healed = cut_until(transfer); healed > world_.now()) {
      return hold_or_drop(transfer, healed);
    }
    if (transfer.datagram) return watchdogs_->deliver(transfer);

    prefetch_for_writing(transfer.content.get(), sizeof(Parcel) + kCacheLineBytes);
    Load& load = world_.totals().load;
    ++load.messages;
    load.wire_bytes += world_.scenario.machine.fabric.wire_bytes(transfer.bytes);
    (transfer.bulk ? load.bulk_queue : load.control_queue).add(transfer.queued);
    Node& node = *nodes_[transfer.to];
    if (transfer.to_slot) {
      node.players->slots().land(transfer);
      node.ranks.wake(SimRanks::kAll);
    } else {
      deliver_to_engine(node, transfer);
    }
    node.settle();
  }

  void deliver_to_engine(Node& node, const Transfer& transfer) {
    Load& load = world_.totals().load;
    load.offers += transfer.as<Parcel>().way == Parcel::Way::kOffer ? 1 : 0;
    load.grants_and_acknowledgements += transfer.as<Parcel>().way > Parcel::Way::kOffer ? 1 : 0;
    const protocol::Envelope& envelope = transfer.as<Parcel>().envelope;
    if (world_.recorder && transfer.as<Parcel>().has_envelope() && envelope.stamp.has_message() &&
        envelope.comm == kComm) {
      world_.recorder->note_message(transfer, envelope.message, world_.now());
    }
    node.engines[transfer.as<Parcel>().engine]->deliver(transfer);
  }

  void sample_links() {
    std::vector<record::LinkRow> links;
    for (const auto& node : nodes_) {
      if (node->engines.empty()) return;
      uint64_t backlog_bytes = 0;
      uint64_t window_bytes = 0;
      for (const auto& engine : node->engines) {
        backlog_bytes += engine->backlog_bytes();
        window_bytes += engine->window_bytes();
      }
      links.push_back({node->id, workload::to_us(world_.now()),
                       workload::to_us(world_.fabric.queue_delay(node->id)),
                       1 - world_.fabric.spare(node->id).share_at(world_.now()), backlog_bytes,
                       window_bytes});
    }
    world_.recorder->note_links(world_.now(), std::move(links));
  }

  // ---- Faults ----

  void schedule(const Fault& fault) {
    faults_over_ = std::max(faults_over_, fault.end == kNever ? fault.start : fault.end);
    if (fault.kind == Fault::Kind::kCut) return;
    for (Rank rank = fault.first; rank <= fault.last; ++rank) {
      const NodeId node = world_.layout.node_of(rank);
      world_.events.schedule<&Simulation::on_suspend>(
          node, this, std::make_unique<Suspension>(Suspension{rank, fault.end}),
          Leg{fault.start, Stage::kTimer, node});
    }
  }

  void on_suspend(std::unique_ptr<Suspension> suspension) {
    const auto [rank, end] = *suspension;
    Node& node = *nodes_[world_.layout.node_of(rank)];
    watchdogs_->suspend(rank, end);
    node.ranks.suspend(rank, end);
    if (const uint32_t index = world_.layout.local_index(rank); index < node.engines.size())
      node.engines[index]->suspend(end);
    node.settle();
  }

  Time cut_until(const Transfer& transfer) const {
    Time until{0};
    for (const Fault& fault : faults_) {
      const auto covers = [&](NodeId node) {
        return fault.covers(world_.scenario.node_of(node, world_.layout));
      };
      if (fault.kind == Fault::Kind::kCut && covers(transfer.from) != covers(transfer.to) &&
          fault.start <= world_.now()) {
        until = std::max(until, fault.end);
      }
    }
    return until;
  }

  // What a reliable lane loses is sent again, and arrives as the cut heals.
  void hold_or_drop(const Transfer& transfer, Time healed) {
    if (transfer.datagram || healed == kNever) return;
    if (const Parcel& parcel = transfer.as<Parcel>();
        parcel.way == Parcel::Way::kStream &&
        parcel.envelope.urgency == protocol::Urgency::kExpress)
      return;
    world_.events.schedule<&Simulation::on_healed>(transfer.to, this,
                                                   std::make_unique<Transfer>(transfer),
                                                   Leg{healed, Stage::kLatency, transfer.to});
  }

  void on_healed(std::unique_ptr<Transfer> transfer) { deliver(*transfer); }

  bool is_hung() const {
    // An engine looks after a slow script for ever.
    if (!watchdogs_ && !world_.scenario.has_scripts()) return false;
    const Time quiet_since = std::max(faults_over_, world_.last_activity());
    return world_.now() > quiet_since + kTimeoutsOfAHang * world_.scenario.timeout;
  }

  World world_;
  std::vector<std::unique_ptr<Node>> nodes_;
  Time origin_{0};
  uint64_t pauses_in_warmup_ = 0;
  uint64_t losses_in_warmup_ = 0;
  std::vector<Fault> faults_;
  std::optional<Watchdogs> watchdogs_;
  Time faults_over_{0};
};

}  // namespace

uint32_t useful_threads(const Scenario& scenario, uint32_t available) {
  constexpr uint32_t kNodesPerThread = 64;
  return std::clamp(scenario.nodes() / kNodesPerThread, 1U, available);
}

Outcome simulate(const Scenario& scenario, const std::function<void(uint32_t)>& on_step) {
  check(scenario.play, scenario.workload);
  if (const auto obstacle = obstacle_to_scripts(scenario); obstacle && scenario.has_scripts())
    throw Error(LC_ERR_ARGUMENT, "--scripts cannot play " + std::string(*obstacle));
  refuse_if_too_large(scenario, workload::available_memory_bytes());
  const auto simulation = std::make_unique<Simulation>(scenario);
  for (uint32_t turn = 0; turn < scenario.turns(); ++turn) {
    if (turn == scenario.warmup_steps) simulation->start_clock();
    if (!simulation->run_step()) break;
    if (on_step) on_step(turn + 1);
  }
  return simulation->finish();
}

}  // namespace lc::sim
