#include "protocol/plan/straggler_forecast.hpp"

#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

// A program of one allreduce a step, whose plans follow the forecast five steps later.
class Forecast : public testing::Test {
 protected:
  // Returns the straggler of the step's plan.
  uint16_t step(NodeId last, Duration lead = 400us) {
    const Operation operation =
        plan_operation(sum_of(count_), 0, layout_, {}, Algorithm::kLatecomer, {}, pending_.front());
    const uint16_t straggler = operation.plan.straggler;
    const Duration all = straggler == Plan::kNoStraggler ? 240us : 250us;
    const Duration own = straggler == last ? own_wait_as_straggler_ : all;
    forecast_.observe(operation,
                      {.since_arrival = all,
                       .arrivals = {.after_nodes = lead,
                                    .local_wait = completes_locally_ ? own : Arrivals::kLongest,
                                    .rank = 2 * last}});
    pending_.pop_front();
    pending_.push_back(forecast_.stragglers());
    return straggler;
  }

  template <typename Last>
  int steps_with_a_straggler(int steps, Last last, Duration lead = 400us) {
    int count = 0;
    for (int i = 0; i < steps; ++i) count += step(last(i), lead) != Plan::kNoStraggler;
    return count;
  }

  Layout layout_ = layout_of(std::vector<uint32_t>(16, 2));
  StragglerForecast forecast_{layout_};
  std::deque<Stragglers> pending_{5, Stragglers{}};
  uint64_t count_ = 512 * kKiB;
  bool completes_locally_ = true;
  Duration own_wait_as_straggler_ = 110us;
};

TEST_F(Forecast, FindsTheNodeThatIsAlwaysLastAndFollowsAChange) {
  steps_with_a_straggler(10, [](int) { return 7; });
  for (int i = 0; i < 100; ++i) ASSERT_EQ(step(7), 7);
  steps_with_a_straggler(20, [](int) { return 3; });
  for (int i = 0; i < 100; ++i) ASSERT_EQ(step(3), 3);
}

TEST_F(Forecast, KeepsAStragglerThatIsNotLastNowAndThen) {
  EXPECT_GE(steps_with_a_straggler(200, [](int i) { return i % 7 == 6 ? 2 : 7; }), 190);
}

TEST_F(Forecast, IgnoresLatenessThatMoves) {
  std::mt19937 random(1);
  EXPECT_LE(steps_with_a_straggler(2000, [&](int) { return random() % 16; }), 40);
}

TEST_F(Forecast, IgnoresANodeThatIsLastByLittle) {
  EXPECT_EQ(steps_with_a_straggler(
                100, [](int) { return 7; }, 50us),
            0);
}

TEST_F(Forecast, SeldomRetriesWhatDoesNotPay) {
  own_wait_as_straggler_ = 250us;
  const int tried = steps_with_a_straggler(2000, [](int) { return 7; });
  EXPECT_GT(tried, 0);
  EXPECT_LE(tried, 120);
}

TEST_F(Forecast, IgnoresAProgramThatWaitsForTheCommit) {
  completes_locally_ = false;
  EXPECT_EQ(steps_with_a_straggler(100, [](int) { return 7; }), 0);
}

TEST_F(Forecast, LeavesLongVectorsAlone) {
  count_ = 2 * kMiB;
  EXPECT_EQ(steps_with_a_straggler(100, [](int) { return 7; }), 0);
}

}  // namespace
}  // namespace lc::protocol
