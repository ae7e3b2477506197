#include "recovery/sim/world.hpp"

#include <fmt/ranges.h>

#include <numeric>

#include "recovery/sim/values.hpp"

namespace lc::faultsim {

namespace recovery = protocol::recovery;
using Anchor = Fault::Anchor;
using Kind = Fault::Kind;

namespace {

// Far beyond the end of any run that does not hang.
constexpr Time kTimeLimit = 300s;

std::string describe(const recovery::RecoveryState& known) {
  return fmt::format(
      "committed {} ceiling {} voted {} awake {:b} present {} suspects {} ballot {:x} promised "
      "{:b} "
      "proposed {:x} accepted {:b}{}{}{}{}",
      known.committed, known.ceiling, known.voted.value_or(0), known.awake,
      known.present.ascending(), known.complaint.blamed, known.ballot, known.promised,
      known.proposed, known.accepted, known.urgent ? " urgent" : "",
      known.abandoned() ? " abandoned" : "", known.decided ? " decided" : "",
      known.ended ? " ended" : "");
}

}  // namespace

History simulate(const Scenario& scenario, bool trace) { return World(scenario, trace).run(); }

World::World(const Scenario& plan, bool tracing)
    : scenario(plan),
      layout(std::make_shared<protocol::Layout>(protocol::layout_of(plan.ranks_by_node))),
      members(layout->rank_count()),
      scheduler(layout->rank_count()),
      network(plan, *layout, scheduler, history, *this),
      dice(mix(plan.seed, 2)),
      tracing_(tracing),
      entries_(plan.calls.size()),
      aimed_(plan.faults.size()) {
  std::iota(members.begin(), members.end(), 0);
  history.programs.resize(members.size());
  protocol::Stragglers stragglers{};
  for (size_t size = 0; size < protocol::kSizeClasses; ++size) stragglers.set(size, plan.straggler);
  for (Seq seq = 1; seq <= plan.calls.size(); ++seq) {
    protocol::Call call{plan.calls[seq - 1].elements, 0, protocol::Kind::kAllreduce,
                        plan.doubles ? uint8_t{LC_FLOAT64} : uint8_t{LC_INT64}, LC_SUM};
    if (plan.calls[seq - 1].is_halo) call = {.kind = protocol::Kind::kHalo};
    operations_.push_back(plan_operation(call, 0, *layout, plan.tuning,
                                         protocol::Algorithm::kLatecomer, {}, stragglers));
    if (plan.steps_out && is_scripted(seq) && operations_.back().is_bulk())
      operations_.back().plan.straggler = protocol::Plan::kAnyStraggler;
    Values values = values_of(plan, seq);
    inputs_.push_back(std::move(values.inputs));
    history.right_results.push_back(std::move(values.sum));
  }
  for (NodeId node = 0; node < layout->node_count(); ++node) {
    memories.emplace_back(*layout, node);
    nodes.emplace_back(*this, node);
  }
  for (const Rank rank : members) processes.emplace_back(*this, rank);
}

History World::run() {
  reach(Anchor::kStart, 0);
  scheduler.run(kTimeLimit);
  history.stopped_inside_a_step = scheduler.stopped_inside_a_step();
  return std::move(history);
}

void World::trace(Rank rank, const std::string& event) const {
  if (tracing_) fmt::print("{:10.3f} ms  rank {}: {}\n", now() / 1.0ms, rank, event);
}

void World::on_entry(Rank rank, Seq seq) {
  const NodeId node = layout->node_of(rank);
  const bool last = ++entries_[seq - 1] == layout->rank_count();
  if (last) reach(Anchor::kLastEntry, seq);
  if (layout->node_count() > 1) return nodes[node].handle_call(rank);
  // Later than the entry, so that a fault that is aimed at the entry can strike first.
  if (last) scheduler.at(now() + 1ns, rank, [=, this] { commit_alone(rank, seq); });
}

std::optional<Bytes> World::take_output(Rank rank, Seq seq) {
  const NodeId node = layout->node_of(rank);
  protocol::Ledger& ledger = memories[node].ledger();
  ledger.await_locally(seq);
  const std::optional<ByteView> small = ledger.early_result(seq);
  if (!(small || nodes[node].results().has_all_pieces(seq)) || ledger.frozen()) return std::nullopt;
  trace(rank, "has " + std::to_string(seq) + " ready");
  reach(Anchor::kFirstReady, seq);
  return small ? Bytes(small->begin(), small->end()) : stored_result(node, seq);
}

// A large input may be a library buffer, which the node reads when it sums it.
void World::overwrite_input(Rank rank, Seq seq) {
  if (is_bulk(seq)) std::ranges::fill(inputs_[seq - 1][rank], std::byte{0x55});
}

// On a single node there is no engine: the last rank to enter does it all.
void World::commit_alone(Rank rank, Seq seq) {
  protocol::Ledger& ledger = memories[0].ledger();
  if (ledger.committed() + 1 != seq) {
    if (!ledger.frozen()) scheduler.at(now() + 1ms, rank, [=, this] { commit_alone(rank, seq); });
    return;
  }
  lone_results_[seq] = history.right_results[seq - 1];
  ledger.record_result(seq, is_bulk(seq) ? ByteView() : lone_results_[seq]);
  scheduler.point(rank);
  if (!ledger.acknowledge(seq)) return;
  scheduler.point(rank);
  if (!ledger.vote(seq)) return;
  scheduler.point(rank);
  ledger.commit(seq);
  nudge_ranks(0);
}

Bytes World::stored_result(NodeId node, Seq seq) const {
  const auto& results = layout->node_count() == 1 ? lone_results_ : nodes[node].results().all();
  const auto found = results.find(seq);
  return found == results.end() ? Bytes(1) : found->second;
}

void World::nudge_ranks(NodeId node) {
  for (const Rank rank : layout->ranks_on(node)) processes[rank].nudge();
}

void World::on_stalled(NodeId node, NodeId peer) {
  processes[leader_of(node)].notify([=, this](recovery::Supervisor& supervisor, Time time) {
    supervisor.handle_stalled(leader_of(peer), time);
  });
}

// A rank that sends parcels has connections of its own, perhaps before the leader has joined.
void World::on_lost(NodeId node, NodeId peer) {
  const auto tell = [&](Rank own, Rank other) {
    processes[own].notify([=](recovery::Supervisor& supervisor, Time time) {
      supervisor.handle_lost(other, "reset", time);
    });
  };
  tell(leader_of(node), leader_of(peer));
  if (scenario.tuning.scripted.halos)
    tell(layout->ranks_on(node).back(), layout->ranks_on(peer).back());
}

void World::on_exit(Rank rank, bool silently) {
  trace(rank, "ends");
  scheduler.end(rank);
  if (rank == leader_of(layout->node_of(rank))) network.close(layout->node_of(rank), silently);
}

void World::on_datagram(Rank from, Rank to, ByteView datagram) {
  if (!tracing_ && std::ranges::find(aimed_, false) == aimed_.end()) return;
  const recovery::Message message = recovery::decode_message(datagram).value();
  const auto* gossip = std::get_if<recovery::StateGossip>(&message);
  if (gossip == nullptr) return;
  if (tracing_) {
    trace(from, fmt::format("{} {}: {}", gossip->wants_reply ? "asks" : "tells", to,
                            describe(gossip->state)));
  }
  reach(Anchor::kFirstNews, 0);
  if (gossip->state.proposed != 0) reach(Anchor::kFirstProposal, 0);
  if (gossip->state.decided) reach(Anchor::kFirstVerdict, 0);
}

// `index` is the number of the call, or the position of the fault that follows.
void World::reach(Anchor anchor, size_t index) {
  for (size_t i = 0; i < aimed_.size(); ++i) {
    const Fault& fault = scenario.faults[i];
    const bool in_a_call = anchor == Anchor::kLastEntry || anchor == Anchor::kFirstReady;
    const size_t wanted = in_a_call ? fault.seq : anchor == Anchor::kPreviousFault ? i : 0;
    if (aimed_[i] || fault.anchor != anchor || wanted != index) continue;
    aimed_[i] = true;
    scheduler.at(now() + fault.delay, [=, this] { aim(i); });
  }
}

void World::aim(size_t index) {
  const Fault& fault = scenario.faults[index];
  if (fault.steps > 0 &&
      scheduler.set_trap(fault.ranks[0], fault.steps, [=, this] { strike(index); })) {
    return scheduler.at(now() + 150ms, [this] { scheduler.spring_trap(); });
  }
  strike(index);
}

void World::strike(size_t index) {
  const Fault& fault = scenario.faults[index];
  if (tracing_) fmt::print("{:10.3f} ms  FAULT: {}\n", now() / 1.0ms, describe(fault));
  history.strikes.push_back({&fault, now()});
  if (fault.kind == Kind::kCut) network.cut(history.strikes.size() - 1);
  if (fault.stops_machine)
    network.stop_machine(layout->node_of(fault.ranks.front()), now() + fault.lasts);
  for (const auto& [a, b] : fault.links) {
    if (fault.kind == Kind::kReset) network.reset(a, b);
  }
  for (const Rank rank : fault.ranks) {
    if (fault.kind == Kind::kPause) {
      scheduler.pause(rank, now() + fault.lasts);
    } else if (fault.kind == Kind::kAbort) {
      processes[rank].notify([rank](recovery::Supervisor& supervisor, Time time) {
        supervisor.raise(kComm, {LC_CAUSE_ABORTED, {rank}, "aborted"}, time);
      });
    } else {
      on_exit(rank, fault.kind == Kind::kPowerLoss);
    }
  }
  reach(Anchor::kPreviousFault, index + 1);
}

}  // namespace lc::faultsim
