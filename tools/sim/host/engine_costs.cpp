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

// Likewise for those of bytes and ranks, and with whether the scale applies.
template <typename Visit>
void for_each_further_cost(std::string_view section, EngineCosts& costs, Visit visit) {
  const auto key = [&](std::string_view name) { return fmt::format("{}.{}", section, name); };
  auto& copies = costs.copies.emplace();
  for (size_t end = 0; end < copies.size(); ++end) {
    if (!engine::kEventNames[end].ends_with("control"))
      visit(key(engine::kEventNames[end]) + "_copies", copies[end], true);
  }
  visit(key("rank_call_us"), costs.ranks.call, true);
  visit(key("rank_help_us"), costs.ranks.help, true);
  visit(key("rank_fold_factor"), costs.ranks.fold_factor, false);
  visit(key("rank_sum_factor"), costs.ranks.sum_factor, false);
  visit(key("rank_halo_copies"), costs.ranks.halo_copies, false);
  visit(key("rank_seal_copies"), costs.ranks.seal_copies, true);
  visit(key("rank_take_copies"), costs.ranks.take_copies, true);
}

struct Reader {
  static constexpr double kMostCopies = 1000;

  void operator()(const std::string& key, Duration& cost, bool scales = true) const {
    cost = scaled(keys.time(key), scales ? scale : 1);
  }
  void operator()(const std::string& key, double& copies, bool scales) const {
    copies = keys.number(key, 0, kMostCopies) * (scales ? scale : 1);
  }

  const workload::KeyFile& keys;
  double scale;
};

EngineCosts read_section(std::string_view section, const Reader& read) {
  EngineCosts costs;
  for_each_cost(section, costs, read);
  EngineCosts unused;
  bool has_further = false;
  for_each_further_cost(
      section, unused, [&](const std::string& key, auto...) { has_further |= read.keys.has(key); });
  if (has_further) for_each_further_cost(section, costs, read);
  return read.scale > 0 ? costs : EngineCosts();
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
    const auto note = [&](std::string key, auto...) { names.push_back(std::move(key)); };
    for_each_cost(section, unused, note);
    for_each_further_cost(section, unused, note);
  }
  const workload::KeyFile keys(path, std::vector<std::string_view>(names.begin(), names.end()));
  EngineCostTable table;
  for (const std::string_view section : kSections) {
    const auto algorithm = baselines::named(section);
    if (keys.has(section) || algorithm == protocol::Algorithm::kLatecomer)
      table[algorithm] = read_section(section, {keys, scale});
  }
  return table;
}

EngineCosts costs_for(protocol::Algorithm algorithm, const EngineCostTable& table) {
  if (table.empty()) return {};
  if (table.contains(algorithm)) return table.at(algorithm);
  throw Error(LC_ERR_ARGUMENT, "the table of engine costs has no section for this baseline");
}

}  // namespace lc::sim
