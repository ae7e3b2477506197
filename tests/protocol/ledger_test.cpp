#include "protocol/core/ledger.hpp"

#include <gtest/gtest.h>

#include <memory>
#include <thread>

namespace lc::protocol {
namespace {

TEST(Ledger, AFreezeKeepsWhatWasDecidedAloneAndAllowsNoMore) {
  Ledger ledger{};
  EXPECT_TRUE(ledger.decide_alone(3, 1000));
  EXPECT_TRUE(ledger.decide_alone(0, 999));
  EXPECT_EQ(ledger.committed(), 0);
  ledger.freeze();
  EXPECT_FALSE(ledger.decide_alone(3, 1001));
  ledger.freeze();
  ledger.commit_through(1001);
  EXPECT_EQ(ledger.promises().voted, 1000);
  EXPECT_EQ(ledger.committed(), 1000);
}

TEST(Ledger, CatchingUpNeverGoesBack) {
  Ledger ledger{};
  ledger.commit_through(7);
  ASSERT_TRUE(ledger.acknowledge(8));
  ledger.commit_through(7);
  ASSERT_TRUE(ledger.vote(8));
  ledger.commit(8);
  ledger.commit_through(6);
  EXPECT_EQ(ledger.committed(), 8);
}

TEST(Ledger, NoSuccessSlipsPastAFreeze) {
  for (int round = 0; round < 300; ++round) {
    const auto ledger = std::make_unique<Ledger>();
    Seq successes = 0;
    std::thread rank([&] {
      while (ledger->decide_alone(0, successes + 1)) ++successes;
    });
    while (ledger->last_decided_alone() == 0) std::this_thread::yield();
    ledger->freeze();
    const Seq verdict = ledger->promises().voted;
    rank.join();
    ASSERT_GE(verdict, successes);
    ASSERT_LE(verdict, successes + 1);
  }
}

}  // namespace
}  // namespace lc::protocol
