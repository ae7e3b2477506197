#include <gmock/gmock.h>

#include "protocol/recovery/message.hpp"
#include "recovery/sim/dice.hpp"

namespace lc::protocol::recovery {
namespace {

using faultsim::Dice;
using testing::ElementsAre;

// roll_test.cpp has the larger jobs.
constexpr Rank kMostRanksOfAnySet = 229'376;

std::vector<Rank> some_ranks(Dice& dice, Rank bound, uint32_t percent) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < bound; ++rank) {
    if (dice.percent(percent)) ranks.push_back(rank);
  }
  return ranks;
}

// As in a real run, results and proposals are functions of their numbers.
RecoveryState some_state(Dice& dice) {
  RecoveryState k{
      .committed = dice.below(3), .ceiling = dice.between(3, 5), .results_end = dice.between(2, 3)};
  if (dice.percent(50)) k.voted = dice.below(3);
  k.results = {Bytes(8, static_cast<std::byte>(k.results_end)), {}};
  k.urgent = dice.percent(30);
  if (dice.percent(30)) k.abandoned_after = k.committed;
  k.awake = dice.below(8);
  k.present = RankSet(some_ranks(dice, 200, dice.one_of({0, 2, 50, 100})));
  for (const NodeId node : some_ranks(dice, 40, dice.one_of({0, 10, 50}))) {
    k.accusations.insert(node, dice.one_of({Side::kBefore, Side::kAfter}));
  }
  for (const NodeId node : some_ranks(dice, 60, dice.one_of({0, 10, 80}))) {
    const auto sign = static_cast<BrokenLink::Sign>(dice.below(5));
    const NodeId other = sign == BrokenLink::Sign::kAway ? node : node + 1 + dice.below(2);
    k.links.insert({sign, static_cast<uint8_t>(dice.below(3)), node, other,
                    static_cast<BrokenLink::Standing>(dice.below(3))});
  }
  k.note_gone(RankSet(some_ranks(dice, 200, dice.one_of({0, 2, 50}))));
  k.beset = dice.below(8);
  k.some_node_is_beset = k.beset != 0;
  k.complain({dice.one_of({LC_CAUSE_LOST, LC_CAUSE_ABORTED}), some_ranks(dice, 3, 50), "why"});
  k.ballot = dice.below(4);
  k.promised = dice.below(8);
  if (const Ballot proposed = dice.between(0, k.ballot)) {
    k.propose(proposed, {proposed % 3, true, {LC_CAUSE_LOST, {static_cast<Rank>(proposed)}, "x"}});
    k.accepted = dice.below(8);
  }
  return k;
}

RecoveryState merged(RecoveryState a, const RecoveryState& b) {
  const RecoveryState before = a;
  const bool learned = a.merge(b);
  EXPECT_EQ(learned, a != before);
  return a;
}

TEST(RecoveryState, MergesAlikeInAnyOrderAndAnyNumberOfTimes) {
  Dice dice(1);
  for (int i = 0; i < 5000; ++i) {
    const RecoveryState a = some_state(dice);
    const RecoveryState b = some_state(dice);
    const RecoveryState c = some_state(dice);
    ASSERT_EQ(merged(a, b), merged(b, a));
    ASSERT_EQ(merged(merged(a, b), c), merged(a, merged(b, c)));
    ASSERT_EQ(merged(merged(a, b), b), merged(a, b));
    // What models/ballot.pml takes for granted: a relayed promise keeps its proposal, or a later.
    ASSERT_EQ(merged(a, b).proposed, std::max(a.proposed, b.proposed));
  }
}

TEST(RecoveryState, SurvivesTheWireAndRefusesEveryTruncation) {
  Dice dice(2);
  for (int i = 0; i < 300; ++i) {
    const StateGossip gossip{dice.percent(50), dice.percent(50), 99, some_state(dice)};
    const Bytes datagram =
        encode_gossip(gossip.wants_reply, gossip.archived, gossip.comm, encode(gossip.state));
    ASSERT_EQ(decode_message(datagram), Message(gossip));
    for (size_t bytes = 0; bytes < datagram.size(); ++bytes) {
      ASSERT_FALSE(decode_message(ByteView(datagram).first(bytes)));
    }
  }
}

TEST(RecoveryState, TheLargestKeepsWithinItsBound) {
  Dice dice(3);
  for (const Rank ranks : {1U, 65U, 8192U, kMostRanksOfAnySet}) {
    RecoveryState k{.results_end = kWindow,
                    .results = std::vector(kWindow, Bytes(kWindowResultBytes / kWindow))};
    k.present = RankSet(some_ranks(dice, ranks, 50));
    for (NodeId node = 0; node < 100; ++node) k.accusations.insert(node, Side::kAfter);
    k.complaint = {LC_CAUSE_DEADLINE, some_ranks(dice, ranks, 50),
                   std::string(Complaint::kMaxDetailBytes, 'x')};
    EXPECT_LE(encode(k).size(), max_state_bytes(ranks));
    EXPECT_EQ(from_bytes<RecoveryState>(encode(k)), k);
  }
}

TEST(RecoveryState, CarriesOneLongResultAndNoMore) {
  Dice dice(3);
  RecoveryState k{.results_end = kWindow, .results = std::vector(kWindow - 1, Bytes(4))};
  k.results.emplace_back(kLongestSmallBytes);
  k.present = RankSet(some_ranks(dice, kMostRanksOfAnySet, 50));
  k.complaint = {LC_CAUSE_DEADLINE, some_ranks(dice, kMostRanksOfAnySet, 50),
                 std::string(Complaint::kMaxDetailBytes, 'x')};
  EXPECT_LE(encode(k).size(), max_state_bytes(kMostRanksOfAnySet));
  EXPECT_EQ(from_bytes<RecoveryState>(encode(k)), k);
  k.results.front().resize(kLargestWindowShare);
  EXPECT_FALSE(from_bytes<RecoveryState>(encode(k)));
}

TEST(RecoveryState, AVerdictOnThousandsOfAdjacentRanksIsShort) {
  std::vector<Rank> far_side(4000);
  for (size_t i = 0; i < far_side.size(); ++i) far_side[i] = 3000 + i;
  RecoveryState k{.ballot = 1};
  k.propose(1, {0, true, {LC_CAUSE_LOST, far_side}});
  EXPECT_LT(encode(k).size(), 100);
}

TEST(RecoveryState, AnOutcomeGetsTheResultsThatEndAtItsLastSuccess) {
  const Bytes a(1), b(2), c(3);
  const RecoveryState k{
      .committed = 6, .ceiling = 8, .voted = 7, .results_end = 7, .results = {a, b, c}};
  EXPECT_EQ(k.outcome().last_success, 6);
  EXPECT_EQ(k.outcome().last_in_doubt, 8);
  EXPECT_THAT(k.outcome().results, ElementsAre(a, b));
}

TEST(RecoveryState, TheVerdictFollowsTheLowestVote) {
  RecoveryState voter{.committed = 6, .ceiling = 7, .voted = 7, .results_end = 7};
  voter.merge({.committed = 6, .ceiling = 7, .voted = 6, .results_end = 6});
  voter.merge({.committed = 6, .ceiling = 7, .results_end = 6});
  EXPECT_EQ(voter.safe_last_success(), 6);
}

TEST(RecoveryState, ABallotWhoseSuccessorWouldWrapRoundIsRefused) {
  EXPECT_TRUE(RecoveryState{.ballot = ballot_after(0, 1)}.fits(2));
  EXPECT_FALSE(RecoveryState{.ballot = Ballot{UINT32_MAX} << 32}.fits(2));
}

}  // namespace
}  // namespace lc::protocol::recovery
