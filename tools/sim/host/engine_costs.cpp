#include "sim/host/engine_costs.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "baselines/baselines.hpp"
#include "sim/machine.hpp"
#include "workload/key_file.hpp"

namespace lc::sim {
namespace {

constexpr auto kSections = std::to_array<std::string_view>(
    {"latecomer", "grid", "grid-agreed", "binomial", "doubling", "halving"});

// Calls `visit` with the key and the place of each cost.
template <typename Visit>
void for_each_cost(std::string_view section, EngineCosts& costs, Visit visit) {
  const auto key = [&](std::string_view name) { return fmt::format("{}.{}_us", section, name); };
  visit(key("empty_turn"), costs.empty_turn);
  visit(key("turn"), costs.turn);
  for (size_t event = 0; event < costs.events.size(); ++event) {
    if (engine::Event(event) != engine::Event::kOwnWork)
      visit(key(engine::kEventNames[event]), costs.events[event]);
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
  std::vector<std::string> names{"processor"};
  for (const std::string_view section : kSections) {
    EngineCosts unused;
    for_each_cost(section, unused,
                  [&](std::string key, Duration) { names.push_back(std::move(key)); });
  }
  const workload::KeyFile keys(path, std::vector<std::string_view>(names.begin(), names.end()));
  const auto read = [&](const std::string& key, Duration& cost) {
    cost = scaled(keys.time(key), scale);
  };
  EngineCostTable table;
  for (const std::string_view section : kSections) {
    const auto algorithm = baselines::named(section);
    if (keys.has(section) || algorithm == protocol::Algorithm::kLatecomer)
      for_each_cost(section, table[algorithm], read);
  }
  return table;
}

EngineCosts costs_for(protocol::Algorithm algorithm, const EngineCostTable& table) {
  if (table.empty()) return {};
  if (table.contains(algorithm)) return table.at(algorithm);
  throw Error(LC_ERR_ARGUMENT, "the table of engine costs has no section for this baseline");
}

}  // namespace lc::sim
