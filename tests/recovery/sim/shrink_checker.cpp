#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "recovery/sim/history.hpp"

namespace lc::faultsim {

namespace {

size_t successes_of(const History::Program& program) {
  return std::ranges::count_if(program.calls,
                               [](const auto& call) { return call.result.has_value(); });
}

std::set<Rank> struck_ranks(const History& history) {
  std::set<Rank> ranks;
  for (const History::Strike& strike : history.strikes)
    ranks.insert(strike.fault->ranks.begin(), strike.fault->ranks.end());
  return ranks;
}

}  // namespace

// The scenarios with a queue lose one node or rank, and leave a quorum.
std::optional<std::string> check_shrinks(const Scenario& scenario, const History& history) {
  const std::set<Rank> struck = struck_ranks(history);
  const bool all_must_go_on = scenario.queueing > Duration(0) && !struck.empty();
  const History::Program* first = nullptr;
  for (Rank rank = 0; rank < history.programs.size(); ++rank) {
    const History::Program& program = history.programs[rank];
    const auto broken = [&](const char* rule) {
      return fmt::format("shrink: {} (rank {})", rule, rank);
    };
    if (program.shrinks && !struck.contains(rank)) {
      if (!program.has_shrunk) return broken("it never returned");
      if (all_must_go_on && !program.goes_on_without) return broken("a survivor cannot go on");
    }
    if (!program.goes_on_without) continue;
    if (first == nullptr) first = &program;
    if (program.goes_on_without != first->goes_on_without) return broken("two sets of survivors");
    if (successes_of(program) != successes_of(*first))
      return broken("survivors differ in their successes");
  }
  return std::nullopt;
}

}  // namespace lc::faultsim
