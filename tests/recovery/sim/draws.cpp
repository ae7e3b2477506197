#include "recovery/sim/draws.hpp"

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

}  // namespace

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

}  // namespace lc::faultsim
