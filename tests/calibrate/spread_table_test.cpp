#include "calibrate/spread_table.hpp"

#include <gmock/gmock.h>

namespace lc::calibrate {
namespace {

TEST(SpreadTable, ShowsTheSpreadOverNodesThatSent) {
  StackCosts cpu_costs;
  cpu_costs.rested.resize(100);  // These only received.
  for (int node = 0; node < 200; ++node) {
    cpu_costs.rested.push_back({.stolen = 3e6,
                                .quick_round = 1e6,
                                .median_round = 2e6,
                                .slowest_round = (node + 1) * 1e6});
  }
  EXPECT_THAT(spread_table(cpu_costs),
              testing::HasSubstr("# rested: 1.0 1.0 1.0 1.0 | 2.0 2.0 2.0 2.0 | "
                                 "101.0 181.0 199.0 200.0 | 3.0 3.0 3.0 3.0\n"));
}

}  // namespace
}  // namespace lc::calibrate
