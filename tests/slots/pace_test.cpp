#include <gtest/gtest.h>

#include "slots/pace_meter.hpp"

namespace lc::slots {
namespace {

using namespace std::chrono_literals;

class Pace : public testing::Test {
 protected:
  void send_mebibyte(Duration time) {
    meter_.end_turn(now_ += 1s, true, health);
    meter_.note_written(kMiB);
    meter_.end_turn(now_ += time, false, health);
  }
  // Each of nine other nodes has reported the pace `usual`.
  void commit(Duration usual) {
    const protocol::Observation::Paces own = health.take_paces();
    health.compare(own, {own.turnaround_ns + 9 * usual.count(), 0, own.nodes + 9});
  }

  protocol::LinkHealth health{};

 private:
  PaceMeter meter_;
  Time now_{};
};

TEST_F(Pace, ALinkIsSlowFromItsThirdSlowOperationToItsNextQuickOne) {
  for (int operation = 0; operation < 3; ++operation) {
    EXPECT_EQ(health.patience(), 0s);
    send_mebibyte(100us);
    commit(40us);
  }
  EXPECT_EQ(health.patience(), 160us);
  commit(40us);  // It has sent too little to tell.
  EXPECT_EQ(health.patience(), 160us);
  send_mebibyte(45us);
  commit(40us);
  EXPECT_EQ(health.patience(), 0s);
}

TEST_F(Pace, BurstsDoNotCountNorANetworkThatIsSlowEverywhere) {
  for (int operation = 0; operation < 5; ++operation) {
    for (const Duration time : {100us, 40us, 100us}) send_mebibyte(time);
    commit(40us);
    EXPECT_EQ(health.patience(), 0s);
  }
  for (int operation = 0; operation < 5; ++operation) {
    send_mebibyte(100us);
    commit(100us);
    EXPECT_EQ(health.patience(), 0s);
  }
}

}  // namespace
}  // namespace lc::slots
