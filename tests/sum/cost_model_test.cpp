#include "kernel_costs/cost_model.hpp"

#include <gtest/gtest.h>

namespace lc::kernel_costs {
namespace {

using sum::Form;

TEST(CostModel, FittingRecoversTheCostsBehindObservations) {
  const CostModel truth{0.7, 0.2, 0.05, 0.9, 0.4, 0.1, 0.6, 0.8};
  std::vector<TimedCall> observations;
  for (const size_t raws : {0, 1, 8}) {
    for (const size_t partials : {1, 16}) {
      for (const double width : {4.0, 17.0}) {
        for (const Call call : {Call{raws, partials, width, Form::kRaw},
                                Call{raws, partials, 9, Form::kPartial, width},
                                Call{.raws = raws + partials, .exact = false}}) {
          observations.push_back({call, truth.copies(call)});
        }
      }
    }
  }
  const CostModel fitted = fit_costs(observations);
  EXPECT_NEAR(fitted.copies({3, 5, 10, Form::kPartial, 12}), 2.1 + 3.5 + 1.6, 1e-3);
  EXPECT_NEAR(fitted.copies({.raws = 1}), 0.7 + 0.9, 1e-3);
  EXPECT_NEAR(fitted.copies({.raws = 2, .partials = 1, .exact = false}), 1.8 + 0.8, 1e-3);
}

TEST(CostModel, NoCostIsNegative) {
  const std::array observations{TimedCall{{.raws = 1}, 1}, TimedCall{{.raws = 2}, 5}};
  EXPECT_EQ(fit_costs(observations).raw_output, 0);
}

TEST(KernelTimer, ReportsTheSizesOfWhatItTimed) {
  KernelTimer timer(workload::DataKind::kWide);
  const Timing timing = timer.time({1, 2, 8, Form::kPartial}, {512, 256 * kKiB});
  EXPECT_NEAR(timing.partial_operand_bytes, partial_bytes_per_element(workload::DataKind::kWide, 8),
              0.5);
  EXPECT_NEAR(timing.out_bytes, 17, 0.5);
  EXPECT_GT(timing.copies(), 0);
}

}  // namespace
}  // namespace lc::kernel_costs
