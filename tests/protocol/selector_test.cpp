#include "protocol/plan/selector.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <numeric>
#include <random>

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFastRoundTrip = 6us;
constexpr Duration kTunnelRoundTrip = 600us;

Call sum_of(uint64_t bytes) { return {bytes / 8, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM}; }

Layout nodes(uint32_t count) {
  std::vector<uint32_t> labels(count);
  std::iota(labels.begin(), labels.end(), 0);
  return Layout(labels);
}

// A network on which every doubling away from the best piece or row costs 12%.
struct Network {
  double best_piece_bytes;
  double best_row;
  double best_us;
  Duration round_trip = kFastRoundTrip;
  double noise = 0.01;
  // As on real tunnels: delays that only add, a slow drift, and now and then a stall.
  bool disturbed = false;

  double loss(const Plan& plan) const {
    return 0.12 * (std::abs(std::log2(plan.piece_elements * 8 / best_piece_bytes)) +
                   std::abs(std::log2(plan.row_nodes / best_row)));
  }
  double mean_loss(std::span<const Plan> plans) const {
    double total = 0;
    for (const Plan& plan : plans) total += loss(plan);
    return total / plans.size();
  }
};

// Each step is two small operations and a vector, and a choice takes effect a window later.
class Program {
 public:
  explicit Program(uint64_t seed = 1, uint64_t vector_bytes = 4 * kMiB)
      : call_(sum_of(vector_bytes)), random_(seed) {}

  // Returns the plans of the steps.
  std::vector<Plan> run(size_t steps, const Network& network) {
    std::vector<Plan> plans;
    for (size_t step = 0; step < steps; ++step) {
      for (int small = 0; small < 2; ++small) {
        commit(plan_operation(sum_of(8), 0, layout_, {}), 1us, network);
      }
      plans.push_back(run_vector(network));
    }
    return plans;
  }

  const Selector& selector() const { return selector_; }

 private:
  Plan run_vector(const Network& network) {
    const Shapes shapes = window_.front();
    const double noise = std::lognormal_distribution(0.0, network.noise)(random_) *
                         (network.disturbed ? disturbance() : 1);
    std::chrono::duration<double, std::micro> exposed(0);
    Operation operation;
    while (operation.elements().end() < call_.count) {
      operation = plan_operation(call_, operation.elements().end(), layout_, {},
                                 Algorithm::kLatecomer, shapes);
      exposed += 1us * network.best_us * (1 + network.loss(operation.plan)) * noise;
      commit(operation, std::chrono::round<Duration>(exposed), network);
    }
    return operation.plan;
  }

  void commit(const Operation& operation, Duration exposed, const Network& network) {
    selector_.observe(operation, window_.front(), exposed, network.round_trip);
    window_.pop_front();
    window_.push_back(selector_.shapes());
  }

  double disturbance() {
    const double drift = 1 + 0.075 * std::sin(++disturbed_steps_ / 8.0);
    const double stall = std::bernoulli_distribution(1.0 / 30)(random_) ? 5 : 1;
    return drift * stall * (1 + 0.125 * std::exponential_distribution()(random_));
  }

  Call call_;
  Layout layout_ = nodes(256);
  Selector selector_{layout_, {}};
  std::deque<Shapes> window_{kWindow};
  uint64_t disturbed_steps_ = 0;
  std::mt19937_64 random_;
};

// Over many runs: what the steps from `first` to `end` lose against the best plan, trials included.
double mean_loss(const Network& network, size_t first, size_t end) {
  constexpr int kRuns = 100;
  double total = 0;
  for (int seed = 0; seed < kRuns; ++seed) {
    const std::vector<Plan> plans = Program(seed).run(end, network);
    total += network.mean_loss(std::span(plans).subspan(first));
  }
  return total / kRuns;
}

TEST(Selector, StartsWithLargerPiecesWhereTheRoundTripIsLong) {
  const Plan fast = Program().run(7, {16 * kKiB, 16, 300}).back();
  EXPECT_EQ(fast.piece_elements * 8, 16 * kKiB);
  const Plan tunnelled = Program().run(7, {16 * kKiB, 16, 50'000, kTunnelRoundTrip}).back();
  EXPECT_EQ(tunnelled.piece_elements * 8, 128 * kKiB);
}

TEST(Selector, ASizeThatComesLateStartsWellAtItsFirstCall) {
  const Layout layout = nodes(32);
  Selector selector(layout, {});
  selector.observe(plan_operation(sum_of(8), 0, layout, {}), {}, 1ms, kTunnelRoundTrip);
  const Plan plan =
      plan_operation(sum_of(kMiB), 0, layout, {}, Algorithm::kLatecomer, selector.shapes()).plan;
  EXPECT_EQ(plan.piece_elements * 8, 32 * kKiB);
  EXPECT_EQ(plan.row_nodes, 32);
}

TEST(Selector, AShortVectorStartsWholeAndOnOneLevelInATunnel) {
  const Layout layout = nodes(32);
  Selector selector(layout, {});
  selector.observe(plan_operation(sum_of(8), 0, layout, {}), {}, 1ms, kTunnelRoundTrip);
  const Operation operation =
      plan_operation(sum_of(16 * kKiB), 0, layout, {}, Algorithm::kLatecomer, selector.shapes());
  EXPECT_EQ(operation.piece_count(), 1);
  EXPECT_EQ(operation.plan.row_nodes, 32);
}

TEST(Selector, LeavesAWrongStartWithinFiftySteps) {
  EXPECT_LT(mean_loss({64 * kKiB, 16, 300}, 50, 100), 0.02);
  EXPECT_LT(mean_loss({8 * kKiB, 32, 300}, 50, 100), 0.02);
  EXPECT_LT(mean_loss({32 * kKiB, 16, 50'000, kTunnelRoundTrip}, 50, 100), 0.02);
}

TEST(Selector, CostsAlmostNothingInALongRun) {
  EXPECT_LT(mean_loss({16 * kKiB, 16, 300}, 50, 3000), 0.002);
}

TEST(Selector, TrialsCostLittleInAShortNoisyRun) {
  const Network tunnel{128 * kKiB, 32, 50'000, kTunnelRoundTrip, 0.05, true};
  EXPECT_LT(mean_loss(tunnel, 10, 30), 0.04);
  EXPECT_LT(mean_loss(tunnel, 10, 70), 0.03);
}

TEST(Selector, FindsABetterPlanThroughDriftAndStalls) {
  const Network tunnel{256 * kKiB, 16, 50'000, kTunnelRoundTrip, 0.01, true};
  EXPECT_LT(mean_loss(tunnel, 100, 300), 0.04);
}

TEST(Selector, DoesNotChaseNoise) {
  EXPECT_LT(mean_loss({16 * kKiB, 16, 300, kFastRoundTrip, 0.15}, 100, 1000), 0.025);
}

TEST(Selector, FollowsAChangeOfRegimeWithinFiftySteps) {
  Program program;
  program.run(2000, {16 * kKiB, 16, 300});
  const Network changed{32 * kKiB, 8, 400};
  program.run(50, changed);
  EXPECT_LT(changed.mean_loss(program.run(50, changed)), 0.02);
}

TEST(Selector, NoticesABetterPlanEvenIfItsOwnTakesAsLongAsEver) {
  Program program;
  program.run(100, {16 * kKiB, 16, 336});
  const Network changed{16 * kKiB, 8, 300};
  program.run(150, changed);
  EXPECT_LT(changed.mean_loss(program.run(50, changed)), 0.02);
}

TEST(Selector, TimesAVectorOfSeveralOperationsAsAWhole) {
  for (const uint64_t mib : {8, 20, 64, 256}) {
    Program program(1, mib * kMiB);
    const Network network{32 * kKiB, 8, 300};
    program.run(50, network);
    EXPECT_LT(network.mean_loss(program.run(50, network)), 0.02) << mib;
    const Operation operation = plan_operation(sum_of(mib * kMiB), 0, nodes(256), {});
    EXPECT_NEAR(program.selector().usual_time(operation) / 1us, 300, 10) << mib;
  }
}

TEST(Selector, SettlesOnceEveryRivalHasBeenTried) {
  Program program;
  program.run(10, {16 * kKiB, 16, 300});
  EXPECT_FALSE(program.selector().settled(4 * kMiB));
  program.run(30, {16 * kKiB, 16, 300});
  EXPECT_TRUE(program.selector().settled(4 * kMiB));
}

TEST(Selector, NamesThePlanInUseUntilItsFavouriteHasBeenTimed) {
  const Layout layout = nodes(3);
  const Operation operation = plan_operation(sum_of(512 * kKiB), 0, layout, {});
  Selector selector(layout, {});
  selector.observe(operation, {}, 5ms, 1ms);
  EXPECT_TRUE(selector.trials(operation.bytes()).at(0).favourite);
}

}  // namespace
}  // namespace lc::protocol
