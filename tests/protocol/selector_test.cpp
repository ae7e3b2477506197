#include "protocol/selector.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>
#include <numeric>
#include <random>

namespace lc::protocol {
namespace {

// A program whose choices take effect six steps late, as with three operations a step.
class Steps : public testing::Test {
 protected:
  // A network on which every doubling away from the best piece or row costs 12%.
  struct Network {
    double best_piece_bytes;
    double best_row;
    double best_us;
    double noise = 0.01;
    // As on real tunnels: delays that only add, a slow drift, and now and then a stall.
    bool disturbed = false;
    Duration round_trip{0};
  };

  // Returns the plans of the steps.
  std::vector<Plan> run(size_t steps, Network network) {
    std::vector<Plan> plans;
    for (size_t step = 0; step < steps; ++step) {
      const Shapes shapes = pipeline_.front();
      const Operation operation =
          plan_operation(kCall, 0, layout_, {}, Algorithm::kLatecomer, shapes);
      const double doublings =
          std::abs(std::log2(operation.plan.piece_elements * 8 / network.best_piece_bytes)) +
          std::abs(std::log2(operation.plan.row_nodes / network.best_row));
      const double noise = std::lognormal_distribution(0.0, network.noise)(random_) *
                           (network.disturbed ? disturbance() : 1);
      const std::chrono::duration<double, std::micro> exposed(network.best_us *
                                                              (1 + 0.12 * doublings) * noise);
      selector_->observe(operation, shapes[size_class(operation.bytes())],
                         std::chrono::round<Duration>(exposed), network.round_trip);
      pipeline_.pop_front();
      pipeline_.push_back(selector_->shapes());
      plans.push_back(operation.plan);
    }
    return plans;
  }

  static size_t changes(std::span<const Plan> plans) {
    return std::inner_product(plans.begin() + 1, plans.end(), plans.begin(), 0, std::plus(),
                              std::not_equal_to());
  }

  void start_again() {
    selector_.emplace(layout_, Tuning{});
    pipeline_.assign(6, {});
  }

 private:
  double disturbance() {
    const double drift = 1 + 0.075 * std::sin(++disturbed_steps_ / 8.0);
    const double stall = std::bernoulli_distribution(1.0 / 30)(random_) ? 5 : 1;
    return drift * stall * (1 + 0.125 * std::exponential_distribution()(random_));
  }

  static constexpr Call kCall{512 * kKiB, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM};

  static Layout nodes(uint32_t count) {
    std::vector<uint32_t> labels(count);
    std::iota(labels.begin(), labels.end(), 0);
    return Layout(labels);
  }

  Layout layout_ = nodes(256);
  std::optional<Selector> selector_{std::in_place, layout_, Tuning{}};
  uint64_t disturbed_steps_ = 0;
  std::deque<Shapes> pipeline_{6};
  std::mt19937_64 random_{1};
};

TEST_F(Steps, SettleOnTheBestPlanWithinFiftyAndStayThere) {
  run(50, {128 * kKiB, 32, 30'000});
  const std::vector<Plan> plans = run(2000, {128 * kKiB, 32, 30'000});
  EXPECT_EQ(changes(plans), 0);
  EXPECT_EQ(plans.back().piece_elements * 8, 128 * kKiB);
  EXPECT_EQ(plans.back().row_nodes, 32);
}

TEST_F(Steps, FollowAChangeOfRegimeWithinFifty) {
  run(300, {16 * kKiB, 32, 300});
  run(50, {32 * kKiB, 16, 900});
  const std::vector<Plan> plans = run(500, {32 * kKiB, 16, 900});
  EXPECT_EQ(changes(plans), 0);
  EXPECT_EQ(plans.back().piece_elements * 8, 32 * kKiB);
  EXPECT_EQ(plans.back().row_nodes, 16);
}

TEST_F(Steps, FindTheBestPlanThroughDriftAndStallsInMostJobs) {
  int found = 0;
  for (int job = 0; job < 100; ++job) {
    start_again();
    const Plan last = run(100, {128 * kKiB, 32, 100'000, 0.01, true}).back();
    found += last.piece_elements * 8 == 128 * kKiB && last.row_nodes == 32;
  }
  EXPECT_GE(found, 85);
}

TEST_F(Steps, TryAPlainlyWorsePlanOnceInAQuietNetwork) {
  const std::vector<Plan> plans = run(200, {32 * kKiB, 32, 300});
  EXPECT_EQ(std::ranges::count(plans, 64 * kKiB / 8, &Plan::piece_elements), 1);
}

TEST_F(Steps, DoNotChaseNoise) {
  const Network jittery{32 * kKiB, 32, 30'000, 0.15};
  run(100, jittery);
  EXPECT_LT(changes(run(3000, jittery)), 100);
}

TEST(Selector, NamesThePlanInUseUntilItsFavouriteHasBeenTimed) {
  const Layout layout(std::vector<uint32_t>{0, 1, 2});
  const Operation operation =
      plan_operation({64 * kKiB, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM}, 0, layout, {});
  Selector selector(layout, {});
  selector.observe(operation, {}, std::chrono::milliseconds(5), std::chrono::milliseconds(1));
  EXPECT_TRUE(selector.trials(operation.bytes()).at(0).favourite);
}

TEST_F(Steps, ALongRoundTripStartsTheSearchAtLargePiecesButDoesNotBindIt) {
  const std::vector<Plan> plans =
      run(80, {16.0 * kKiB, 32, 50'000, 0.01, false, std::chrono::milliseconds(1)});
  EXPECT_GE(plans[6].piece_elements * 8, 64 * kKiB);
  EXPECT_EQ(plans.back().piece_elements * 8, 16 * kKiB);
}

}  // namespace
}  // namespace lc::protocol
