#include "recovery/sim/scenario.hpp"

#include "protocol/recovery/overlay.hpp"
#include "protocol/test_data.hpp"
#include "recovery/sim/draws.hpp"

namespace lc::faultsim {

namespace {

using Kind = Fault::Kind;
using Anchor = Fault::Anchor;
using protocol::Layout;

// One node's engine stops before it has summed, until the node's other ranks have had their error.
// Another node is suspended and loses the alarms, so it knows of no failure when that sum comes.
std::vector<Fault> pause_before_summing(Dice& dice, const Scenario& scenario) {
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);
  const NodeId unaware = dice.below(layout.node_count());
  const auto its_ranks = layout.ranks_on(unaware);
  Fault pause{Kind::kPause, {its_ranks.begin(), its_ranks.end()}, {}, 3s};
  const Rank leader = layout.ranks_on(dice.below(layout.node_count())).front();
  if (leader != its_ranks.front()) pause.ranks.push_back(leader);
  pause.seq = dice.between(1, scenario.calls.size());
  Fault cut{Kind::kCut, {}, {}, 2500ms, Anchor::kPreviousFault};
  cut.delay = 100ms;
  for (NodeId node = 0; node < layout.node_count(); ++node) {
    if (node != unaware) cut.links.emplace_back(node, unaware);
  }
  return {pause, cut};
}

}  // namespace

Scenario small_scenario(uint64_t seed) {
  Dice dice(seed);
  Scenario scenario{seed};
  const uint32_t most_ranks = dice.one_of({1, 2, 3, 6});
  scenario.ranks_by_node.resize(dice.percent(80) ? dice.between(1, 6) : dice.between(7, 16));
  for (uint32_t& ranks : scenario.ranks_by_node) ranks = dice.between(1, most_ranks);
  scenario.max_seats = dice.one_of({3U, 9U, protocol::recovery::kCommitteeSeats});
  scenario.tuning = {512, dice.one_of<uint16_t>({2, 4, 8}), 3, dice.one_of<uint16_t>({2, 3, 16})};
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);

  scenario.calls = draw_calls(dice);
  scenario.habits = draw_habits(dice, layout.rank_count());
  scenario.late_percent = dice.one_of({0, 3, 10});
  scenario.worst_lateness = dice.one_of<Duration>({1ms, 1ms, 100ms, 3s});
  scenario.loss_percent = dice.one_of({0, 0, 1, 5, 5, 40});
  scenario.duplicate_percent = dice.one_of({0, 10});
  scenario.worst_latency = dice.one_of<Duration>({100us, 2ms, 20ms});
  scenario.worst_wake_up = dice.one_of<Duration>({100us, 2ms, 60ms});
  for (uint32_t count = dice.one_of({0, 1, 1, 1, 1, 2, 2, 2, 3, 4}); count > 0; --count) {
    Fault fault = draw_fault(dice, layout);
    aim(dice, fault, scenario.faults.empty(), scenario.calls.size());
    scenario.faults.push_back(std::move(fault));
  }
  scenario.ranks_spin = dice.percent(50);
  return scenario;
}

Scenario stall_scenario(uint64_t seed) {
  Scenario scenario = small_scenario(seed);
  scenario.faults.clear();
  const uint32_t nodes = scenario.ranks_by_node.size();
  if (nodes == 1) return scenario;
  Dice dice(mix(seed, 3));
  const NodeId from = dice.below(nodes);
  const NodeId to = (from + 1 + dice.below(nodes - 1)) % nodes;
  Fault fault{Kind::kCut, {}, {{from, to}}};
  if (dice.percent(60)) fault.links.emplace_back(to, from);
  fault.lasts = dice.one_of({dice.between(700ms, 1299ms), Duration(1299ms), kNever});
  aim(dice, fault, true, scenario.calls.size());
  scenario.faults = {fault};
  return scenario;
}

Scenario starved_scenario(uint64_t seed) {
  Scenario scenario = small_scenario(seed);
  scenario.faults.clear();
  scenario.ranks_spin = true;
  scenario.worst_starvation = 3s;
  return scenario;
}

Scenario paused_again_scenario(uint64_t seed) {
  Scenario scenario = small_scenario(seed);
  Dice dice(mix(seed, 8));
  scenario.ranks_by_node.resize(dice.between(3, 9), scenario.ranks_by_node.front());
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);
  // Nothing tells of ranks that gave up unheard and have exited since.
  scenario.habits.assign(layout.rank_count(), {.leaves_after = dice.up_to(6s), .exits_after = 6s});
  scenario.calls.insert(scenario.calls.begin(), 4, {dice.one_of({1U, 100U}), false});
  // A rank that has freed the communicator before the pause takes others with it, and rightly.
  scenario.calls.back().computes_for = 500ms;
  scenario.worst_lateness = 1ms;
  Fault first{Kind::kPause, {}, {}, dice.between(1500ms, 2s), Anchor::kLastEntry, 2};
  Fault again{Kind::kPause, {}, {}, dice.between(2s, 4s), Anchor::kLastEntry, 4};
  again.delay = dice.up_to(2 * scenario.worst_latency);
  Fault cut{Kind::kCut, {}, {}, again.lasts - 200ms, Anchor::kPreviousFault};
  cut.delay = 100ms;
  const NodeId paused = dice.between(layout.node_count() / 2 + 1, layout.node_count() - 1);
  for (Rank rank = 0; rank < layout.rank_count(); ++rank) {
    first.ranks.push_back(rank);
    if (layout.node_of(rank) < paused) again.ranks.push_back(rank);
  }
  for (NodeId from = paused; from < layout.node_count(); ++from) {
    for (NodeId to = 0; to < paused; ++to) cut.links.emplace_back(from, to);
  }
  scenario.faults = {first, first, again, cut};
  scenario.faults[1].seq = 3;
  scenario.judged_pause = 2;
  return scenario;
}

Scenario local_scenario(uint64_t seed) {
  Scenario scenario = small_scenario(seed);
  scenario.local_completion = true;
  Dice dice(mix(seed, 6));
  if (dice.percent(30)) return scenario;
  for (size_t i = 0; i + 1 < scenario.calls.size(); ++i) {
    if (dice.percent(70)) scenario.calls[i].elements = dice.between(33, 200);
  }
  if (scenario.ranks_by_node.size() > 1 && dice.percent(30)) {
    scenario.faults = pause_before_summing(dice, scenario);
  } else if (!scenario.faults.empty() && dice.percent(60)) {
    Fault& fault = scenario.faults.front();
    fault.anchor = Anchor::kFirstReady;
    fault.seq = dice.between(1, scenario.calls.size());
    fault.delay = dice.up_to(20us);
  }
  return scenario;
}

Scenario long_results_scenario(uint64_t seed, bool has_straggler) {
  Scenario scenario = has_straggler ? straggler_scenario(seed) : small_scenario(seed);
  scenario.tuning.small_bytes = protocol::kLongestSmallBytes;
  Dice dice(mix(seed, 77));
  const uint32_t share = dice.one_of({15, 60});
  for (Scenario::Call& call : std::span(scenario.calls).first(scenario.calls.size() - 1)) {
    if (dice.percent(share))
      call.elements = dice.one_of<uint32_t>({128, 129, 512, 33 + dice.below(600)});
  }
  return scenario;
}

Scenario straggler_scenario(uint64_t seed) {
  Scenario scenario = local_scenario(seed);
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);
  if (layout.node_count() == 1) return scenario;
  Dice dice(mix(seed, 7));
  const NodeId node = dice.below(layout.node_count());
  scenario.straggler = node;
  scenario.stragglers_lateness = dice.one_of<Duration>({0ms, 200us, 5ms, 5ms});
  if (dice.percent(50)) return scenario;

  Fault fault{dice.one_of({Kind::kKill, Kind::kPowerLoss, Kind::kPause, Kind::kCut})};
  if (fault.kind == Kind::kPause) fault.lasts = dice.one_of<Duration>({300ms, 1200ms, 5s});
  for (NodeId other = 0; fault.kind == Kind::kCut && other < layout.node_count(); ++other) {
    if (other != node) fault.links.insert(fault.links.end(), {{node, other}, {other, node}});
  }
  if (fault.kind != Kind::kCut)
    fault.ranks.assign(layout.ranks_on(node).begin(), layout.ranks_on(node).end());
  fault.anchor = Anchor::kFirstReady;
  fault.seq = dice.between(1, scenario.calls.size());
  scenario.faults = {fault};
  return scenario;
}

Scenario shares_scenario(uint64_t seed) {
  Dice dice(mix(seed, 8));
  const auto draw =
      dice.one_of({small_scenario, small_scenario, local_scenario, straggler_scenario});
  Scenario scenario = draw(seed);
  while (scenario.ranks_by_node.size() < 3 || scenario.calls.size() < 4)
    scenario = draw(mix(scenario.seed, 9));
  scenario.tuning.row_nodes = dice.one_of<uint16_t>({3, 4, 8});
  for (Scenario::Call& call : std::span(scenario.calls).first(scenario.calls.size() - 1)) {
    if (dice.percent(scenario.calls.size() > 8 ? 30 : 90)) call.elements = dice.between(200, 800);
  }
  scenario.decline_percent = dice.one_of({1, 3, 10, 100});
  return scenario;
}

Scenario claims_scenario(uint64_t seed) {
  Dice dice(mix(seed, 11));
  const auto draw = dice.one_of({small_scenario, local_scenario, shares_scenario});
  Scenario scenario = draw(seed);
  while (scenario.ranks_by_node.size() < 2 || scenario.ranks_by_node.size() > 8 ||
         scenario.calls.size() < 3)
    scenario = draw(mix(scenario.seed, 12));
  scenario.straggler.reset();
  scenario.tuning.row_nodes = 8;
  for (Scenario::Call& call : std::span(scenario.calls).first(scenario.calls.size() - 1)) {
    if (dice.percent(scenario.calls.size() > 8 ? 30 : 90)) call.elements = dice.between(200, 2000);
  }
  scenario.patience = {dice.one_of<Duration>({1us, 10us, 100us}),
                       dice.one_of<Duration>({80us, 300us, 5ms})};
  // A claim takes about 100 us, so ranks often come in the middle of one.
  scenario.changing_lateness = dice.one_of<Duration>({150us, 400us, 5ms});
  return scenario;
}

Scenario queued_scenario(uint64_t seed, Duration delay, uint32_t nodes) {
  Dice dice(mix(seed, 4));
  if (nodes == 0) nodes = dice.one_of({3, 4, 5, 7, 9, 16, 32});
  Scenario scenario{seed, std::vector(nodes, dice.one_of({1U, 2U, 4U})),
                    protocol::recovery::kCommitteeSeats};
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);
  scenario.calls = {{1, false, 1s}, {1, false, dice.up_to(100ms)}, {1, false}, {0, false}};
  scenario.habits.resize(layout.rank_count(), {.exits_after = 2s});
  scenario.loss_percent = 1;
  scenario.worst_latency = delay / 4;
  scenario.queueing = delay - scenario.worst_latency;

  Fault fault{dice.one_of({Kind::kKill, Kind::kPowerLoss, Kind::kPause})};
  const auto local = layout.ranks_on(dice.below(nodes));
  fault.ranks.assign(local.begin(), dice.percent(70) ? local.end() : local.begin() + 1);
  if (fault.kind == Kind::kPause) fault.lasts = 5s;
  fault.seq = 2;
  scenario.faults = {fault};
  return scenario;
}

Scenario queued_cut_scenario(uint64_t seed, Duration delay) {
  Scenario scenario = queued_scenario(seed, delay);
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);
  Fault& fault = scenario.faults.front();
  const NodeId node = layout.node_of(std::exchange(fault.ranks, {}).front());
  fault.kind = Kind::kCut;
  fault.lasts = kNever;
  const uint32_t directions = Dice(mix(seed, 5)).between(1, 3);
  for (NodeId other = 0; other < layout.node_count(); ++other) {
    if (other == node) continue;
    if ((directions & 1) != 0) fault.links.emplace_back(node, other);
    if ((directions & 2) != 0) fault.links.emplace_back(other, node);
  }
  return scenario;
}

Scenario queued_pair_scenario(uint64_t seed, Duration delay) {
  Scenario scenario = queued_scenario(seed, delay);
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);
  if (layout.node_count() < 5) return scenario;
  std::vector<Rank>& ranks = scenario.faults.front().ranks;
  const auto next = layout.ranks_on((layout.node_of(ranks.front()) + 1) % layout.node_count());
  ranks.insert(ranks.end(), next.begin(), next.end());
  return scenario;
}

Scenario large_scenario(uint64_t seed, uint32_t nodes, uint32_t ranks_per_node) {
  Dice dice(seed);
  Scenario scenario{seed, std::vector(nodes, ranks_per_node), protocol::recovery::kCommitteeSeats};
  const Layout layout = protocol::layout_of(scenario.ranks_by_node);
  scenario.calls = {{1, false}, {1, false}, {1, false}, {0, false}};
  scenario.habits.resize(layout.rank_count());
  for (Scenario::Habits& habits : scenario.habits) habits.joins_at = dice.up_to(100ms);
  scenario.loss_percent = 2;
  scenario.worst_latency = 3ms;
  scenario.worst_wake_up = 20ms;
  scenario.datagram_cost = 40us;

  Fault fault{dice.one_of({Kind::kKill, Kind::kPowerLoss, Kind::kPause, Kind::kCut})};
  if (fault.kind == Kind::kCut) {
    fault.links = draw_links(dice, layout, false);
  } else {
    fault.ranks = draw_ranks(dice, layout);
  }
  if (fault.kind == Kind::kPause) fault.lasts = 5s;
  fault.seq = 2;
  fault.delay = dice.up_to(200us);
  scenario.faults = {fault};
  return scenario;
}

void add_scripts(Scenario& scenario) {
  if (scenario.ranks_by_node.size() == 1) return;
  Dice dice(mix(scenario.seed, 21));
  const uint32_t lot = dice.below(4);
  scenario.tuning.scripted = {.short_calls = lot != 0, .long_sums = lot != 1};
  const uint32_t halo_percent = dice.one_of({0, 20, 40});
  for (Scenario::Call& call : scenario.calls)
    call.is_halo = call.elements > 0 && dice.percent(halo_percent);
}

}  // namespace lc::faultsim
