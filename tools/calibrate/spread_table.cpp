#include "calibrate/spread_table.hpp"

#include <fmt/format.h>

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr double kNsPerMs = 1e6;

// Empty if no node had a round.
std::string spread_ms(std::span<const CpuCost> cpu_costs, double CpuCost::*figure) {
  Samples times;
  for (const CpuCost& cpu_cost : cpu_costs) {
    if (cpu_cost.slowest_round > 0) times.add(cpu_cost.*figure / kNsPerMs);
  }
  if (times.size() == 0) return {};
  return fmt::format("{:.1f} {:.1f} {:.1f} {:.1f}", times.median(), times.quantile(0.9),
                     times.quantile(0.99), times.largest());
}

std::string row(std::string_view probe, std::span<const CpuCost> cpu_costs) {
  return fmt::format(
      "# {}: {} | {} | {} | {}\n", probe, spread_ms(cpu_costs, &CpuCost::quick_round),
      spread_ms(cpu_costs, &CpuCost::median_round), spread_ms(cpu_costs, &CpuCost::slowest_round),
      spread_ms(cpu_costs, &CpuCost::stolen));
}

}  // namespace

std::string spread_table(const StackCosts& cpu_costs) {
  return "\n# Not modelled. A node's quick | median | slowest round | all its stolen time, in ms:\n"
         "# the median, 90th and 99th percentile and largest over the nodes.\n" +
         row("small", cpu_costs.small) + row("bulk", cpu_costs.bulk) +
         row("fan-in", cpu_costs.fan_in) + row("paths", cpu_costs.paths) +
         row("rested", cpu_costs.rested);
}

}  // namespace lc::calibrate
