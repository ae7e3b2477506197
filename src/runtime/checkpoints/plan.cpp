#include "runtime/checkpoints/plan.hpp"

#include <fmt/format.h>

#include <map>

#include "base/check.hpp"
#include "bootstrap/lineup.hpp"

namespace lc::runtime::checkpoints {

namespace {

// The most ranks on one node, and under one switch.
std::pair<uint32_t, uint32_t> largest_groups(const protocol::Layout& layout,
                                             std::span<const Switches> switches) {
  uint32_t most_on_a_node = 0;
  uint32_t most_under_a_leaf = 0;
  for (uint32_t node = 0, under_leaf = 0; node < layout.node_count(); ++node) {
    if (node > 0 && switches[node] != switches[node - 1]) under_leaf = 0;
    const uint32_t ranks = layout.ranks_on(node).size();
    most_on_a_node = std::max(most_on_a_node, ranks);
    most_under_a_leaf = std::max(most_under_a_leaf, under_leaf += ranks);
  }
  return {most_on_a_node, most_under_a_leaf};
}

std::vector<Route> find_parts(const Census& census, CheckpointId checkpoint) {
  std::vector<Route> routes(checkpoint.part_count);
  for (Rank rank = 0; rank < census.parts.size(); ++rank) {
    for (const HeldPart& label : census.parts[rank]) {
      if (label.checkpoint != checkpoint) continue;
      LC_CHECK(label.part < routes.size());
      routes[label.part].label = label;
      routes[label.part].holders.push_back(rank);
    }
  }
  return routes;
}

// A part goes back to its owner. Those of absent ranks are dealt out in turn.
void name_heirs(std::span<Route> routes, std::span<const JobRank> members) {
  std::map<JobRank, Rank> rank_of;
  for (Rank rank = 0; rank < members.size(); ++rank) rank_of[members[rank]] = rank;
  size_t orphans = 0;
  for (Route& route : routes) {
    const auto owner = rank_of.find(route.label.owner);
    route.heir = owner != rank_of.end() ? owner->second : orphans++ % members.size();
  }
}

std::string describe_loss(const std::vector<Route>& routes) {
  const auto is_lost = [](const Route& route) { return route.holders.empty(); };
  return fmt::format(
      "no rank here has a copy of {} of the newest checkpoint's {} parts, first that of rank {}. "
      "Go back to one on disk",
      std::ranges::count_if(routes, is_lost), routes.size(),
      std::ranges::find_if(routes, is_lost) - routes.begin());
}

}  // namespace

std::vector<Rank> place_copies(const protocol::Layout& layout, std::span<const Switches> switches) {
  std::vector<Rank> order;
  for (NodeId node = 0; node < layout.node_count(); ++node)
    std::ranges::copy(layout.ranks_on(node), std::back_inserter(order));
  const uint32_t ranks = order.size();
  auto [on_a_node, under_a_leaf] = largest_groups(layout, switches);
  if (layout.node_count() == 1) on_a_node = 1;

  // The same shift for all gives each rank one copy. It takes those of every switch to another,
  // unless that one has most ranks, whose copies would swamp the rest.
  const uint32_t shift = std::max(on_a_node, std::min(under_a_leaf, ranks - under_a_leaf));
  std::vector<Rank> keepers(ranks);
  for (uint32_t i = 0; i < ranks; ++i) keepers[order[i]] = order[(i + shift) % ranks];
  if (2 * on_a_node <= ranks || ranks == 1) return keepers;

  // The few ranks beside a node that has most share its copies evenly.
  const auto others = std::ranges::stable_partition(
      order, [&](Rank rank) { return layout.ranks_on(layout.node_of(rank)).size() == on_a_node; });
  for (uint32_t i = 0; i < on_a_node; ++i) keepers[order[i]] = others[i % others.size()];
  for (uint32_t i = 0; i < others.size(); ++i) keepers[others[i]] = order[i];
  return keepers;
}

uint32_t count_nodes(std::span<const JobRank> ranks, std::span<const uint32_t> node_of) {
  std::set<uint32_t> nodes;
  for (const JobRank rank : ranks) nodes.insert(node_of[rank]);
  return nodes.size();
}

bool have_room_for_copies(std::span<const JobRank> ranks, std::span<const uint32_t> node_of) {
  if (std::ranges::min(node_of) == std::ranges::max(node_of))
    return ranks.size() > 1 || node_of.size() == 1;
  return std::ranges::any_of(ranks,
                             [&](JobRank rank) { return node_of[rank] != node_of[ranks[0]]; });
}

bool could_save_after_a_shrink(const RankSet& ranks, std::span<const uint32_t> node_of,
                               bool needs_majority) {
  return !ranks.empty() && have_room_for_copies(ranks, node_of) &&
         (!needs_majority || bootstrap::is_majority(ranks.size(), node_of.size(), ranks[0] == 0));
}

Marks merge_marks(const std::set<Bytes>& encoded) {
  Marks all;
  for (const Bytes& bytes : encoded) {
    const std::optional<Marks> marks = from_bytes<Marks>(bytes);
    LC_CHECK(marks.has_value());
    all.add(*marks);
  }
  return all;
}

Choice choose(Census census, std::span<const JobRank> members) {
  census.marks.keep_those_for(RankSet::of({members.begin(), members.end()}));
  const bootstrap::Newest newest = newest_of(census.marks);
  if (newest.has_a_rival) {
    return {.problem =
                "the ranks' checkpoints were saved apart, so none is known to be the newest. "
                "Restore on the communicators that saved them"};
  }
  std::vector<HeldPart> parts;
  for (const auto& of_rank : census.parts) std::ranges::copy(of_rank, std::back_inserter(parts));
  const std::vector<CheckpointId> whole = bootstrap::whole_checkpoints(std::move(parts));

  Choice choice;
  if (newest.checkpoint) choice.routes = find_parts(census, *newest.checkpoint);
  if (newest.checkpoint && !std::ranges::binary_search(whole, *newest.checkpoint)) {
    choice.problem = describe_loss(choice.routes);
    choice.routes = find_parts(census, whole.empty() ? CheckpointId() : whole.back());
  } else if (newest.is_in_doubt || census.has_strays) {
    choice.problem =
        "ranks that are lost, or out of touch, may have saved a checkpoint that those here know "
        "nothing of. Go back to one on disk, or to the start";
  }
  if (!choice.problem.empty() && !choice.routes.empty())
    choice.problem += ". If the program can bear an older one, lc_restored gives what is left";
  name_heirs(choice.routes, members);
  return choice;
}

}  // namespace lc::runtime::checkpoints
