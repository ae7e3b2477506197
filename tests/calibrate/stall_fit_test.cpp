#include "calibrate/stall_fit.hpp"

#include <gtest/gtest.h>

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;

constexpr double kMs = 1e6;

// Five nodes, and so ten paths, for ten seconds.
StallRecord quiet_record() {
  return {.targets = 4,
          .length_ns = 10e9,
          .usual_round_ns = 30 * kMs,
          .costs = std::vector<CpuCost>(5)};
}

// Both ends of a path see it stall.
void add_late_receipts(StallRecord& record, double one, double other, double length_ms) {
  record.late_receipts.push_back({one, other, 1000 * kMs, length_ms * kMs});
  record.late_receipts.push_back({other, one, 1000 * kMs, length_ms * kMs});
}

TEST(StallFit, KeepsARareLongFreezeApartFromManyShortOnes) {
  StallRecord record = quiet_record();
  record.freezes = {{0, 0, 0, 2 * kMs}, {1, 1, 0, 3 * kMs}, {1, 1, 50 * kMs, 300 * kMs}};
  const StallFit fit = fit_stalls(record);
  ASSERT_EQ(fit.machine.size(), 2);
  EXPECT_EQ(fit.machine[0].length, 2500us);
  EXPECT_DOUBLE_EQ(fit.machine[0].per_second, 2 / 50.0);
  EXPECT_EQ(fit.machine[1].length, 300ms);
  EXPECT_DOUBLE_EQ(fit.machine[1].per_second, 1 / 50.0);
}

TEST(StallFit, BlamesAPathOnlyIfNeitherEndWasFrozen) {
  StallRecord record = quiet_record();
  add_late_receipts(record, 1, 2, 400);
  record.freezes = {{3, 3, 990 * kMs, 400 * kMs}, {2, 2, 5000 * kMs, 400 * kMs}};
  const StallFit fit = fit_stalls(record);
  ASSERT_EQ(fit.path.size(), 1);
  EXPECT_EQ(fit.path[0].length, 400ms);
  EXPECT_DOUBLE_EQ(fit.path[0].per_second, 1 / 100.0);
  record.freezes[0].node = 2;
  EXPECT_TRUE(fit_stalls(record).path.empty());
}

TEST(StallFit, TakesManyPathsOfOneNodeForOneStallOfItsMachine) {
  StallRecord record = quiet_record();
  for (const double peer : {0, 1, 2, 4}) add_late_receipts(record, peer, 3, 100);
  add_late_receipts(record, 0, 1, 80);
  const StallFit fit = fit_stalls(record);
  ASSERT_EQ(fit.machine.size(), 1);
  EXPECT_EQ(fit.machine[0].length, 100ms);
  EXPECT_DOUBLE_EQ(fit.machine[0].per_second, 1 / 50.0);
  ASSERT_EQ(fit.path.size(), 1);
  EXPECT_EQ(fit.path[0].length, 80ms);
}

}  // namespace
}  // namespace lc::calibrate
