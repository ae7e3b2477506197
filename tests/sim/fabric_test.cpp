#include "sim/network/fabric.hpp"

#include <gtest/gtest.h>

#include <map>

#include "sim/network/placement.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;
using workload::to_us;

constexpr double kMibUs = 1024.0 * 1024 * (4096 + 64) / 4096 * 8 / 200e3;
constexpr double kBufferUs = 524288 * 8 / 200e3;

// Two leaves of the Karsvik machine.
class FabricTest : public testing::Test, Fabric::Listener {
 protected:
  static constexpr uint32_t kNodes = 64;

  // Returns a number for `delivered`.
  uint32_t send(NodeId from, NodeId to, uint64_t bytes, Time at = {}) {
    const uint32_t tag = planned_.size();
    planned_.push_back({.from = from,
                        .to = to,
                        .bytes = bytes,
                        .bulk = bytes > 100,
                        .content = std::make_shared<uint32_t>(tag)});
    events_.schedule<&FabricTest::post>(from, this, tag, Leg{at, Stage::kCompute, from});
    return tag;
  }

  void run() {
    fabric_.emplace(figures, spare_capacities(workload), Fabric::Options{}, events_,
                    static_cast<Listener&>(*this));
    while (events_.run_window()) {
    }
    ASSERT_EQ(delivered.size(), planned_.size());
  }

  double last_delivery() const { return to_us(last_); }

  FabricFigures figures = read_machine(MACHINES "/karsvik.toml").fabric;
  workload::Workload workload{.ranks = kNodes, .ranks_per_node = 1};
  std::map<uint32_t, double> delivered;

 private:
  void post(uint32_t tag) { fabric_->send(planned_[tag]); }
  void on_sent(NodeId /*node*/, uint32_t /*receipt*/) override {}
  void on_delivered(const Transfer& transfer) override {
    delivered[transfer.as<uint32_t>()] = to_us(events_.now());
    last_ = std::max(last_, events_.now());
  }

  Events events_{kNodes, Fabric::lookahead_for(figures)};
  std::optional<Fabric> fabric_;
  std::vector<Transfer> planned_;
  Time last_{0};
};

TEST_F(FabricTest, AMessageTakesItsWireTimeOnceAndOneLatency) {
  const uint32_t near = send(0, 1, kMiB);
  const uint32_t far = send(2, 40, kMiB);
  run();
  EXPECT_NEAR(delivered[near], kMibUs + 1.5, 0.05);
  EXPECT_NEAR(delivered[far], kMibUs + 2.5, 0.05);
}

TEST_F(FabricTest, ASmallMessageLeavesBetweenThePacketsOfALargeOne) {
  send(0, 1, kMiB);
  const uint32_t small = send(0, 2, 50, 10us);
  run();
  EXPECT_NEAR(delivered[small], 10 + 1.5 + 0.1, 0.1);
}

TEST_F(FabricTest, AnIncastKeepsTheLinkBusyAndSharesItFairly) {
  for (NodeId from = 1; from <= 8; ++from) send(from, 0, kMiB);
  run();
  EXPECT_NEAR(last_delivery() / (8 * kMibUs + 1.5), 1, 0.002);
  for (const auto& [tag, us] : delivered) EXPECT_GT(us, 0.97 * last_delivery());
}

TEST_F(FabricTest, ASmallMessageWaitsOutAFullPortAndNoMore) {
  for (NodeId from = 1; from <= 2; ++from) send(from, 0, 4 * kMiB);
  const uint32_t small = send(9, 0, 50, 100us);
  run();
  EXPECT_NEAR(delivered[small], 100 + kBufferUs + 1.5, 2.5);
}

TEST_F(FabricTest, CongestionSpreadsToTrafficForOtherNodes) {
  for (NodeId from = 32; from < 48; ++from) send(from, 0, 4 * kMiB);
  const uint32_t through_the_trunk = send(60, 1, 50, 100us);
  const uint32_t within_the_leaf = send(2, 1, 50, 100us);
  run();
  EXPECT_GT(delivered[through_the_trunk], 100 + 10 * kBufferUs);
  EXPECT_LT(delivered[within_the_leaf], 102);
}

TEST_F(FabricTest, FullBisectionCarriesEveryNodeAtOnce) {
  for (NodeId from = 0; from < 32; ++from) send(from, from + 32, kMiB);
  run();
  EXPECT_NEAR(last_delivery() / (kMibUs + 2.5), 1, 0.025);
}

TEST_F(FabricTest, OversubscriptionDividesTheBandwidthBetweenLeaves) {
  figures.oversubscription = 4;
  for (NodeId from = 0; from < 32; ++from) send(from, from + 32, kMiB);
  run();
  EXPECT_NEAR(last_delivery() / (4 * kMibUs + 2.5), 1, 0.01);
}

TEST_F(FabricTest, OtherTrafficTakesItsShareOfTheUplinks) {
  figures.oversubscription = 2;
  figures.uplink_load = 0.75;
  for (NodeId from = 0; from < 32; ++from) send(from, from + 32, kMiB);
  run();
  EXPECT_NEAR(last_delivery() / (8 * kMibUs + 2.5), 1, 0.01);
}

class PodsTest : public FabricTest {
 protected:
  PodsTest() {
    figures.nodes_per_leaf = 8;
    figures.leaves_per_pod = 2;
    figures.cross_pod_latency = 4us;
  }
};

TEST_F(PodsTest, EachLevelHasItsLatency) {
  const std::array sent{send(0, 1, kMiB), send(2, 10, kMiB), send(3, 63, kMiB)};
  run();
  EXPECT_NEAR(delivered[sent[0]], kMibUs + 1.5, 0.05);
  EXPECT_NEAR(delivered[sent[1]], kMibUs + 2.5, 0.2);
  EXPECT_NEAR(delivered[sent[2]], kMibUs + 4, 0.2);
}

TEST_F(PodsTest, OnlyWhatLeavesAPodMeetsBothOversubscriptions) {
  figures.oversubscription = 2;
  figures.pod_oversubscription = 3;
  for (NodeId from = 0; from < 16; ++from) send(from, from + 16, kMiB);
  uint32_t within = 0;
  for (NodeId from = 32; from < 40; ++from) within = send(from, from + 8, kMiB);
  run();
  EXPECT_NEAR(delivered[within] / (2 * kMibUs + 2.5), 1, 0.01);
  EXPECT_NEAR(last_delivery() / (6 * kMibUs + 4), 1, 0.01);
}

TEST(Placement, ScattersAndShufflesWithoutOverfillingALeaf) {
  FabricFigures figures{.nodes_per_leaf = 4};
  const std::vector<uint32_t> ordered = place_on_leaves(figures, 64, 1);
  for (NodeId node = 0; node < 64; ++node) EXPECT_EQ(ordered[node], node / 4);
  figures.job_share = 0.5;
  const std::vector<uint32_t> scattered = place_on_leaves(figures, 64, 1);
  EXPECT_TRUE(std::ranges::is_sorted(scattered));
  EXPECT_GT(scattered.back(), ordered.back());
  for (const uint32_t leaf : scattered) EXPECT_LE(std::ranges::count(scattered, leaf), 4);
  figures.shuffled = true;
  EXPECT_NE(place_on_leaves(figures, 64, 1), scattered);
  EXPECT_TRUE(std::ranges::is_permutation(place_on_leaves(figures, 64, 1), scattered));
}

TEST_F(FabricTest, ABurstTakesItsShareOfBothDirections) {
  workload.bursts = {{10us, 200us, 0, 0.6}};
  const uint32_t out = send(0, 1, 8 * kMiB);
  const uint32_t in = send(2, 0, 8 * kMiB);
  run();
  EXPECT_NEAR(delivered[out], 8 * kMibUs + 0.6 * 200 + 1.5, 1);
  EXPECT_NEAR(delivered[in], 8 * kMibUs + 0.6 * 200 + 1.5, 1);
}

TEST_F(FabricTest, BurstsThatOverlapCanStopALink) {
  workload.bursts = {{0us, 100us, 0, 0.6}, {0us, 100us, 0, 0.6}};
  const uint32_t out = send(0, 1, kMiB);
  run();
  EXPECT_NEAR(delivered[out], 100 + kMibUs + 1.5, 0.1);
}

TEST_F(FabricTest, JitterDelaysByItsMeanAndKeepsALaneInOrder) {
  figures.jitter = 20us;
  constexpr int kMessages = 2000;
  for (int i = 0; i < kMessages; ++i) send(0, 1, 50, i * 1ms);
  for (int i = 0; i < kMessages; ++i) send(2, 3, 50, i * 1us);
  run();
  double total_us = 0;
  for (int i = 0; i < kMessages; ++i) total_us += delivered[i] - i * 1000 - 1.5;
  EXPECT_NEAR(total_us / kMessages, 20, 1.5);
  for (int i = kMessages + 1; i < 2 * kMessages; ++i) EXPECT_GE(delivered[i], delivered[i - 1]);
}

}  // namespace
}  // namespace lc::sim
