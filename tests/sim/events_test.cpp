#include "sim/clock/events.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "sim/clock/histogram.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;

// Every event sets off two more, at the same home or through the fabric.
class Cascade {
 public:
  static constexpr uint32_t kNodes = 5;
  static constexpr uint32_t kEvents = 50'000;

  void add(NodeId from, NodeId home, Duration delay) {
    if (planned_.size() == kEvents) return;
    planned_.push_back({from, home, events.now() + delay});
    events.schedule<&Cascade::on_event>(home, this, planned_.size() - 1,
                                        Leg{planned_.back().at, Stage::kLink, 0});
  }

  Events events{kNodes, 1500ns};
  uint32_t ran = 0;

 private:
  struct Planned {
    NodeId from;
    NodeId home;
    Time at;
  };
  using Order = std::tuple<Time, bool, NodeId, uint32_t>;

  void on_event(uint32_t number) {
    const auto [from, home, at] = planned_[number];
    ++ran;
    ASSERT_EQ(events.now(), at);
    const Order order{at, from == home, from, number};
    ASSERT_LE(last_[home], order);
    last_[home] = order;
    // Delays of every magnitude, so that all levels of the wheels are used.
    const auto delay = [&] { return Duration(random_() >> (20 + random_() % 44)) / 2; };
    add(home, home, delay());
    if (home != Events::kFabric) return add(home, Events::kFabric, 0ns);
    add(home, random_() % kNodes, events.lookahead() + delay());
  }

  std::mt19937_64 random_;
  std::vector<Planned> planned_;
  std::map<NodeId, Order> last_;
};

TEST(Events, EachHomeRunsInOrderOfTimeThenOfSenderAndThenOfScheduling) {
  Cascade cascade;
  cascade.add(Events::kFabric, 0, 0ns);
  while (cascade.events.run_window()) {
  }
  EXPECT_EQ(cascade.ran, Cascade::kEvents);
}

TEST(Events, TheCriticalPathFollowsCausesAndLeavesOutTheRest) {
  struct Relay {
    void first(uint32_t /*unused*/) {
      events.schedule<&Relay::last>(0, this, 0, Leg{30us, Stage::kQueue, 0},
                                    Leg{35us, Stage::kSum, 0});
    }
    void unrelated(uint32_t /*unused*/) {}
    void last(uint32_t /*unused*/) { path = events.critical_path(events.cause(), 8us); }

    Events events{1, 1us};
    std::vector<Leg> path;
  } relay;
  relay.events.schedule<&Relay::first>(0, &relay, 0, Leg{5us, Stage::kCompute, 0},
                                       Leg{10us, Stage::kFold, 0});
  relay.events.schedule<&Relay::unrelated>(0, &relay, 0, Leg{20us, Stage::kCopy, 0});
  while (relay.events.run_window()) {
  }
  using testing::FieldsAre;
  EXPECT_THAT(relay.path, testing::ElementsAre(FieldsAre(10us, Stage::kFold, 0),
                                               FieldsAre(30us, Stage::kQueue, 0),
                                               FieldsAre(35us, Stage::kSum, 0)));
}

TEST(Events, AnExceptionOnAnyThreadReachesTheCaller) {
  struct Thrower {
    void on_event(std::unique_ptr<NodeId> node) {
      if (*node == thrower) throw std::runtime_error("from a node");
    }
    NodeId thrower = 40;
  } nodes;
  Events events(64, 1us, 8);
  for (NodeId node = 0; node < 64; ++node) {
    for (const Time at : {1us, 9us}) {
      events.schedule<&Thrower::on_event>(node, &nodes, std::make_unique<NodeId>(node),
                                          Leg{at, Stage::kCompute, node});
    }
  }
  EXPECT_THROW(while (events.run_window()){}, std::runtime_error);
}

TEST(Histogram, PercentilesAreWithinABucket) {
  Histogram histogram;
  EXPECT_EQ(histogram.percentile(99), 0ns);
  for (int us = 1; us <= 1000; ++us) histogram.add(us * 1us);
  EXPECT_NEAR(histogram.percentile(50) / 500.0us, 1, 1.0 / 32);
  EXPECT_NEAR(histogram.percentile(99) / 990.0us, 1, 1.0 / 32);
}

}  // namespace
}  // namespace lc::sim
