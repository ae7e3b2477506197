#include "recovery/sim/scenario.hpp"

#include <fmt/ranges.h>

#include "protocol/recovery/overlay.hpp"
#include "protocol/test_data.hpp"
#include "recovery/sim/dice.hpp"

namespace lc::faultsim {

namespace {

using Kind = Fault::Kind;
using Anchor = Fault::Anchor;
using protocol::Layout;

// One node, a witness, all the witnesses, a stretch of the ring, or a random share.
std::vector<NodeId> draw_nodes(Dice& dice, const Layout& layout) {
  const uint32_t count = layout.node_count();
  const auto witnesses = layout.witnesses();
  std::vector<NodeId> nodes;
  switch (dice.below(8)) {
    case 0:
    case 1:
      return {witnesses[dice.below(witnesses.size())]};
    case 2:
      return {witnesses.begin(), witnesses.end() - dice.below(witnesses.size())};
    case 3:
      for (uint32_t first = dice.below(count), i = dice.below(count); i-- > 0;) {
        nodes.push_back((first + i) % count);
      }
      break;
    case 4:
      for (uint32_t share = dice.between(10, 70), node = 0; node < count; ++node) {
        if (dice.percent(share)) nodes.push_back(node);
      }
      break;
    default:
      break;
  }
  if (nodes.empty()) nodes.push_back(dice.below(count));
  return nodes;
}

// On each node: all its ranks, the one with the engine, any one, or about half.
std::vector<Rank> draw_ranks(Dice& dice, const Layout& layout) {
  const uint32_t how = dice.below(5);
  std::vector<Rank> ranks;
  for (const NodeId node : draw_nodes(dice, layout)) {
    const auto local = layout.ranks_on(node);
    const Rank sure = how == 2 ? local[0] : local[dice.below(local.size())];
    for (const Rank rank : local) {
      if (how < 2 || rank == sure || (how == 3 && dice.percent(50))) ranks.push_back(rank);
    }
  }
  return ranks;
}

// Between some nodes and the rest: all links or a few, both ways or one.
std::vector<std::pair<NodeId, NodeId>> draw_links(Dice& dice, const Layout& layout, bool partial) {
  const std::vector<NodeId> side = draw_nodes(dice, layout);
  const uint32_t directions = dice.one_of({1, 2, 3, 3});
  const uint32_t share = partial ? dice.one_of({10, 50}) : 100;
  std::vector<std::pair<NodeId, NodeId>> links;
  for (NodeId other = 0; other < layout.node_count(); ++other) {
    if (std::ranges::find(side, other) != side.end()) continue;
    for (const NodeId node : side) {
      if (!dice.percent(share) && !links.empty()) continue;
      if ((directions & 1) != 0) links.emplace_back(node, other);
      if ((directions & 2) != 0) links.emplace_back(other, node);
    }
  }
  return links;
}

Fault draw_fault(Dice& dice, const Layout& layout) {
  Fault fault{dice.one_of({Kind::kKill, Kind::kKill, Kind::kPowerLoss, Kind::kPause, Kind::kPause,
                           Kind::kPause, Kind::kPause, Kind::kCut, Kind::kCut, Kind::kCut,
                           Kind::kCut, Kind::kReset, Kind::kAbort})};
  if (fault.kind == Kind::kCut || fault.kind == Kind::kReset) {
    fault.links = draw_links(dice, layout, fault.kind == Kind::kReset || dice.percent(40));
  } else {
    fault.ranks = draw_ranks(dice, layout);
    fault.steps = fault.kind != Kind::kAbort && dice.percent(50) ? dice.between(1, 8) : 0;
  }
  if (fault.kind == Kind::kPause || fault.kind == Kind::kCut) {
    fault.lasts = dice.one_of({dice.up_to(399ms), dice.between(400ms, 2s), dice.between(2s, 6s)});
    if (fault.kind == Kind::kCut && dice.percent(25)) fault.lasts = kNever;
  }
  return fault;
}

void aim(Dice& dice, Fault& fault, bool first, Seq calls) {
  fault.anchor =
      first ? Anchor::kLastEntry
            : dice.one_of({Anchor::kPreviousFault, Anchor::kPreviousFault, Anchor::kFirstNews,
                           Anchor::kFirstProposal, Anchor::kFirstVerdict});
  fault.seq = dice.between(1, calls);
  if (first && dice.percent(5)) fault.anchor = Anchor::kStart;
  const Duration long_delay = fault.anchor == Anchor::kPreviousFault ? 1800ms : 300ms;
  fault.delay = dice.up_to(dice.one_of<Duration>({0us, 100us, 300us, 3ms, long_delay}));
}

// Bursts of overlapping calls run into both bounds of the ledger's window.
std::vector<Scenario::Call> draw_calls(Dice& dice) {
  const bool burst = dice.percent(15);
  const uint32_t largest_small = dice.one_of({1, 4, 32});
  std::vector<Scenario::Call> calls(burst ? dice.between(18, 40) : dice.between(0, 6));
  for (Scenario::Call& call : calls) {
    call.elements =
        dice.percent(burst ? 3 : 30) ? dice.between(33, 200) : dice.between(0, largest_small);
    call.overlaps = dice.percent(burst ? 97 : 50);
    if (!call.overlaps && dice.percent(25)) call.computes_for = dice.up_to(500ms);
  }
  calls.push_back({0, false, dice.percent(70) ? dice.up_to(2500ms) : 0ms});
  return calls;
}

std::vector<Scenario::Habits> draw_habits(Dice& dice, uint32_t ranks) {
  const uint32_t late_joiners = dice.percent(10) ? 30 : 0;
  const uint32_t stayers = dice.one_of({0, 50, 100});
  std::vector<Scenario::Habits> habits(ranks);
  for (Scenario::Habits& each : habits) {
    each.joins_at = dice.up_to(dice.percent(late_joiners) ? 3s : 1ms);
    if (!dice.percent(stayers)) continue;
    each.leaves_after = dice.percent(50) ? dice.up_to(3s) : 0s;
    each.exits_after = dice.between(2s, 4s);
  }
  return habits;
}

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

Scenario long_results_scenario(uint64_t seed) {
  Scenario scenario = small_scenario(seed);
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

Scenario queued_scenario(uint64_t seed, Duration delay) {
  Dice dice(mix(seed, 4));
  const uint32_t nodes = dice.one_of({3, 4, 5, 7, 9, 16, 32});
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

std::string describe(const Fault& fault) {
  constexpr const char* kKinds[] = {"kill", "power loss", "pause", "cut", "reset", "abort"};
  constexpr size_t kMostShown = 40;
  std::string text = kKinds[static_cast<size_t>(fault.kind)];
  if (fault.ranks.size() + fault.links.size() > kMostShown) {
    text += fmt::format(" of {} ranks and {} links", fault.ranks.size(), fault.links.size());
  } else {
    text += fault.ranks.empty() ? fmt::format(" of links {}", fault.links)
                                : fmt::format(" of ranks {}", fault.ranks);
  }
  if (fault.lasts != kNever) text += fmt::format(" for {} ms", fault.lasts / 1ms);
  return text;
}

std::string describe(const Scenario& scenario) {
  const std::span ranks(scenario.ranks_by_node);
  return fmt::format(
      "seed {}: {} nodes with {} ranks, at most {} seats, {} calls, {}% loss, latency to {} us, "
      "wake-ups to {} us",
      scenario.seed, ranks.size(), ranks.first(std::min<size_t>(ranks.size(), 16)),
      scenario.max_seats, scenario.calls.size(), scenario.loss_percent,
      scenario.worst_latency / 1us, scenario.worst_wake_up / 1us);
}

}  // namespace lc::faultsim
