#include "sim/engine_costs.hpp"

#include <fmt/format.h>

#include "sim/machine.hpp"
#include "workload/key_file.hpp"

namespace lc::sim {
namespace {

constexpr auto kSections = std::to_array<std::string_view>(
    {"latecomer", "grid", "grid-agreed", "binomial", "doubling", "halving"});

// Calls `visit` with the key and the place of each cost.
template <typename Visit>
void for_each_cost(EngineCostTable& table, Visit visit) {
  for (const std::string_view section : kSections) {
    EngineCosts& costs =
        table[protocol::baseline_named(section).value_or(protocol::Algorithm::kLatecomer)];
    const auto key = [&](std::string_view name) { return fmt::format("{}.{}_us", section, name); };
    visit(key("empty_turn"), costs.empty_turn);
    visit(key("turn"), costs.turn);
    for (size_t event = 0; event < costs.events.size(); ++event) {
      if (engine::Event(event) != engine::Event::kOwnWork)
        visit(key(engine::kEventNames[event]), costs.events[event]);
    }
  }
}

}  // namespace

Duration EngineCosts::of(const engine::Tally& tally) const {
  Duration total{0};
  for (size_t event = 0; event < events.size(); ++event)
    total += tally.counts[event] * events[event];
  return total;
}

EngineCostTable read_engine_costs(const std::filesystem::path& path, double scale) {
  EngineCostTable table;
  std::vector<std::string> names{"processor"};
  for_each_cost(table, [&](std::string key, Duration) { names.push_back(std::move(key)); });
  const std::vector<std::string_view> known(names.begin(), names.end());
  const workload::KeyFile keys(path, known);
  for_each_cost(
      table, [&](const std::string& key, Duration& cost) { cost = scaled(keys.time(key), scale); });
  return table;
}

}  // namespace lc::sim
