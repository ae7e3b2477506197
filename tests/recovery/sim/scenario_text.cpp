#include <fmt/ranges.h>

#include "recovery/sim/scenario.hpp"

namespace lc::faultsim {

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
