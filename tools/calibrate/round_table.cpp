#include "calibrate/round_table.hpp"

#include <fmt/format.h>

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr double kNsPerMs = 1e6;

// Empty if no node had a round.
std::string spread_ms(std::span<const Toll> tolls, double Toll::*figure) {
  Samples times;
  for (const Toll& toll : tolls) {
    if (toll.slowest_round > 0) times.add(toll.*figure / kNsPerMs);
  }
  if (times.size() == 0) return {};
  return fmt::format("{:.1f} {:.1f} {:.1f} {:.1f}", times.median(), times.quantile(0.9),
                     times.quantile(0.99), times.largest());
}

std::string row(std::string_view probe, std::span<const Toll> tolls) {
  return fmt::format("# {}: {} | {} | {} | {}\n", probe, spread_ms(tolls, &Toll::quick_round),
                     spread_ms(tolls, &Toll::median_round), spread_ms(tolls, &Toll::slowest_round),
                     spread_ms(tolls, &Toll::stolen));
}

}  // namespace

std::string round_table(const StackTolls& tolls) {
  return "\n# Not modelled. A node's quick | median | slowest round | all its stolen time, in ms:\n"
         "# the median, 90th and 99th percentile and largest over the nodes.\n" +
         row("small", tolls.small) + row("bulk", tolls.bulk) + row("fan-in", tolls.fan_in) +
         row("paths", tolls.paths) + row("rested", tolls.rested);
}

}  // namespace lc::calibrate
