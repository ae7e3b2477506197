#include "protocol/schedule/delegation.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace lc::protocol {
namespace {

constexpr uint32_t kRounds = 16;

// For the first node of a row of 16, of which the last `leading` lead by `lead`.
uint32_t rounds_delegated(uint32_t leading, double lead) {
  std::vector<double> leads(16 - leading, 0);
  leads.resize(16, lead);
  const Delegation delegation(leads, 0, kRounds);
  uint32_t rounds = 0;
  for (; rounds < kRounds && delegation.delegate(rounds); ++rounds) {
    EXPECT_EQ(leads[*delegation.delegate(rounds)], lead);
  }
  return rounds;
}

TEST(Delegation, ALoneLateNodeDelegatesEverything) { EXPECT_EQ(rounds_delegated(15, 1), kRounds); }

TEST(Delegation, WhenHalfAreLateTheyDelegateTheirFirstHalf) {
  EXPECT_NEAR(rounds_delegated(8, 1), kRounds / 2.0, 1);
}

TEST(Delegation, AFewEarlyNodesAreNotMadeToWorkForAllTheOthers) {
  EXPECT_EQ(rounds_delegated(2, 0.8), 0);
}

TEST(Delegation, ARunOfLateNodesSpreadsItsResultsOverTheEarlyOnes) {
  for (const uint32_t pieces_owned : {1, 3}) {
    std::vector<double> leads(10, 0);
    leads.resize(32, 1);
    std::vector<uint32_t> duties(leads.size());
    for (uint32_t late = 0; late < 10; ++late) {
      const Delegation delegation(leads, late, pieces_owned);
      for (uint32_t round = 0; delegation.delegate(round); ++round)
        ++duties[*delegation.delegate(round)];
    }
    EXPECT_EQ(std::ranges::max(duties), 1) << pieces_owned;
  }
}

}  // namespace
}  // namespace lc::protocol
