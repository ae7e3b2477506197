#include "runtime/checkpoints/plan.hpp"

#include <fmt/format.h>

#include <set>

#include "base/check.hpp"
#include "bootstrap/lineup.hpp"

namespace lc::runtime::checkpoints {

namespace {

// The sizes of runs of ranks, in the order of the nodes, that are likely to be lost together.
std::vector<uint32_t> sizes_of_groups(const protocol::Layout& layout,
                                      std::span<const Switches> switches) {
  std::vector<uint32_t> leaves;
  std::vector<uint32_t> nodes;
  for (NodeId node = 0; node < layout.node_count(); ++node) {
    if (node == 0 || switches[node] != switches[node - 1]) leaves.push_back(0);
    leaves.back() += nodes.emplace_back(layout.ranks_on(node).size());
  }
  // A few ranks beside a large leaf would have no room for all its parts.
  if (4 * std::ranges::max(leaves) <= 3 * layout.rank_count()) return leaves;
  return nodes.size() > 1 ? nodes : std::vector<uint32_t>(layout.rank_count(), 1);
}

// Of those that nobody refutes.
std::vector<Attempt> sealed_attempts(std::span<const Holding> census) {
  std::set<std::pair<uint64_t, uint64_t>> refuted;
  for (const Holding& holding : census) {
    const Attempt& attempt = holding.attempt;
    if (attempt.sealed == 0) refuted.emplace(attempt.number, attempt.checkpoint);
  }
  std::vector<Attempt> attempts;
  for (const Holding& holding : census) {
    const Attempt& attempt = holding.attempt;
    if (!refuted.contains({attempt.number, attempt.checkpoint})) attempts.push_back(attempt);
  }
  return attempts;
}

std::vector<Route> find_parts(std::span<const Holding> census, size_t ranks,
                              const Attempt& chosen) {
  std::vector<Route> routes(chosen.part_count);
  for (size_t line = 0; line < census.size(); ++line) {
    const Label& label = census[line].label;
    if (census[line].attempt.checkpoint != chosen.checkpoint || label.part == Label::kNoPart)
      continue;
    LC_CHECK(label.part < routes.size());
    routes[label.part].label = label;
    routes[label.part].holders.push_back(line / (census.size() / ranks));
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

}  // namespace

bool have_room_for_copies(std::span<const JobRank> ranks, std::span<const uint32_t> node_of) {
  if (std::ranges::min(node_of) == std::ranges::max(node_of))
    return ranks.size() > 1 || node_of.size() == 1;
  return std::ranges::any_of(ranks,
                             [&](JobRank rank) { return node_of[rank] != node_of[ranks[0]]; });
}

bool could_have_saved(std::vector<JobRank> unheard, std::span<const JobRank> blamed,
                      std::span<const uint32_t> node_of, bool shrinks_need_majority) {
  const std::set out(blamed.begin(), blamed.end());
  std::erase_if(unheard, [&](JobRank rank) { return out.contains(rank); });
  return !unheard.empty() && have_room_for_copies(unheard, node_of) &&
         (!shrinks_need_majority ||
          bootstrap::is_majority(unheard.size(), node_of.size(), unheard.front() == 0));
}

std::vector<Rank> place_copies(const protocol::Layout& layout, std::span<const Switches> switches) {
  std::vector<Rank> order;
  for (NodeId node = 0; node < layout.node_count(); ++node)
    std::ranges::copy(layout.ranks_on(node), std::back_inserter(order));
  const uint32_t ranks = order.size();
  if (ranks == 1) return order;

  const std::vector<uint32_t> sizes = sizes_of_groups(layout, switches);
  const uint32_t largest = std::ranges::max(sizes);
  std::vector<Rank> keepers(ranks);
  uint32_t first = 0;
  for (const uint32_t size : sizes) {
    for (uint32_t i = 0; i < size; ++i) {
      // The same shift for all gives each rank one copy. It is too far if one group has most ranks.
      const uint32_t shift = 2 * largest <= ranks ? i + largest : size + i % (ranks - size);
      keepers[order[first + i]] = order[(first + shift) % ranks];
    }
    first += size;
  }
  return keepers;
}

void add_forebear(Forebears& forebears, uint64_t branch, uint64_t end) {
  if (end > 0) forebears[branch] = std::max(forebears[branch], end);
}

Choice choose(std::span<const Holding> census, std::span<const JobRank> members) {
  const std::vector<Attempt> attempts = sealed_attempts(census);
  if (attempts.empty()) {
    if (!std::ranges::all_of(census, &Holding::doubts_none)) return {};
    return {.problem =
                "no rank here holds a checkpoint, but those that are lost or were restarted may "
                "have saved one. Go back to one on disk, or to the start"};
  }
  Attempt newest = std::ranges::max(
      attempts, {}, [](const Attempt& each) { return std::pair(each.order(), each.number); });
  Forebears forebears;
  for (const Holding& holding : census) {
    if (holding.attempt.checkpoint == newest.checkpoint)
      add_forebear(forebears, holding.forebear, holding.end_of_forebear);
  }
  const auto is_rival = [&](const Attempt& other) {
    const bool is_forebear =
        forebears.contains(other.branch) && other.order() < forebears[other.branch];
    return other.line != newest.line || (other.branch != newest.branch && !is_forebear) ||
           (other.order() == newest.order() && other.checkpoint != newest.checkpoint);
  };
  if (std::ranges::any_of(attempts, is_rival)) {
    return {.problem =
                "the ranks hold checkpoints that were saved apart, so none is the newest. "
                "Restore on the communicators that saved them"};
  }

  std::vector<Route> routes = find_parts(census, members.size(), newest);
  const auto is_lost = [](const Route& route) { return route.holders.empty(); };
  if (const auto lost = std::ranges::find_if(routes, is_lost); lost != routes.end()) {
    return {.problem = fmt::format("no rank here has a copy of {} of the newest checkpoint's {} "
                                   "parts, first that of rank {}. Go back to one on disk",
                                   std::ranges::count_if(routes, is_lost), routes.size(),
                                   lost - routes.begin())};
  }
  name_heirs(routes, members);
  const auto vouches = [&](const Attempt& known) {
    return known.order() == newest.order() && known.may_be_outdated == 0;
  };
  if (std::ranges::none_of(attempts, vouches)) newest.in_doubt = 1;
  return {newest, std::move(routes), {}, std::move(forebears)};
}

}  // namespace lc::runtime::checkpoints
