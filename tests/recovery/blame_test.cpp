// Whom a verdict names when every rank has answered the roll call.

#include "protocol/recovery/blame.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "protocol/detection/quiet_peers.hpp"
#include "protocol/recovery/coordinator.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;
using enum BrokenLink::Sign;

// Node n has the ranks 2n and 2n + 1.
struct Roll {
  explicit Roll(uint32_t nodes) {
    std::vector<uint32_t> labels;
    for (Rank rank = 0; rank < 2 * nodes; ++rank) {
      labels.push_back(rank / 2);
      known.present.insert(rank);
    }
    member.layout = std::make_shared<Layout>(labels);
    known.awake = known.promised = (Seats{1} << member.overlay().seat_count()) - 1;
  }

  void alarm(BrokenLink::Sign sign, NodeId from, NodeId to) {
    known.complain(
        {LC_CAUSE_LOST, sign == kCut ? std::vector{2 * to, 2 * to + 1} : std::vector{2 * to}});
    known.links.insert({sign, 0, from, to});
  }

  void miss(NodeId from, const std::vector<NodeId>& nodes, BrokenLink::Sign sign = kQuiet) {
    for (const NodeId to : nodes) {
      if (to != from) known.links.insert({sign, static_cast<uint8_t>(nodes.size()), from, to});
    }
    if (2 * nodes.size() > nodes_surveyed(member.layout->node_count()))
      known.beset |= member.overlay().seat_of(from);
  }

  std::optional<Verdict> verdict() const {
    const Timing timing(2s, 60s);
    RecoveryState state = known;
    Coordinator(member, timing).step(state, true, Time(0));
    return state.proposed != 0 ? std::optional(state.proposal) : std::nullopt;
  }
  std::vector<Rank> blamed() const { return assign_blame(known, member).blamed; }

  Membership member{1, 0};
  RecoveryState known{.ceiling = 0, .urgent = true, .ballot = ballot_after(0, 0)};
};

std::vector<uint32_t> range(uint32_t first, uint32_t end) {
  std::vector<uint32_t> numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

TEST(Blame, ANodeThatIsCutFromManyGoesBeforeTheOneThatItAccuses) {
  Roll roll(48);
  roll.alarm(kSuspected, 30, 2);
  roll.miss(30, {2, 7, 12});
  EXPECT_THAT(roll.blamed(), ElementsAre(60, 61));
}

TEST(Blame, AndTheRollWaitsForThatOnesAnswer) {
  Roll roll(3);
  roll.known.present = RankSet(range(1, 6));
  roll.alarm(kSuspected, 2, 0);
  EXPECT_TRUE(roll.verdict());
  roll.miss(2, {0, 1});
  EXPECT_FALSE(roll.verdict());
}

TEST(Blame, RanksThatWerePausedDoNotGetTheirWatcherBlamed) {
  Roll roll(5);
  for (const NodeId node : {1, 3}) {
    roll.alarm(kSuspected, 2, node);
    roll.known.links.insert({kAway, 0, node, node});
  }
  EXPECT_THAT(roll.blamed(), ElementsAre(2));
}

TEST(Blame, QuietLinksElsewhereGetNobodyBlamed) {
  Roll roll(8);
  roll.alarm(kCut, 1, 2);
  roll.miss(5, {3, 4, 6, 7});
  EXPECT_THAT(roll.blamed(), ElementsAre(4, 5));
}

TEST(Blame, ARackGoesAtOnceThoughNotAllItsLinksAreKept) {
  Roll roll(100);
  roll.alarm(kCut, 90, 0);
  for (const NodeId node : range(90, 100)) {
    roll.miss(node, range(0, 9));
    roll.miss(node, {node - 90}, kStuck);
    roll.miss(node - 90, {node, node == 99 ? 90 : node + 1}, kStuck);
  }
  EXPECT_THAT(roll.blamed(), ElementsAreArray(range(180, 200)));
}

// Data goes through the witnesses, so most of the links that are kept end at one of those.
TEST(Blame, AWitnessIsNotBlamedForItsManyLinksToARack) {
  const Timing timing(2s, 60s);
  for (const uint32_t nodes : {12, 24, 100}) {
    Roll roll(nodes);
    const std::vector<JobRank> members = range(0, 2 * nodes);
    const std::vector<NodeId> rack = range(1, 1 + nodes * 5 / 12);
    const auto in_rack = [&](NodeId node) { return std::ranges::count(rack, node) > 0; };
    roll.alarm(kCut, 1, 0);
    for (const NodeId node : range(0, nodes)) {
      const Membership member{1, 2 * node, roll.member.layout, members};
      QuietPeers quiet;
      const auto tries = [&](NodeId other) {
        if (in_rack(other) != in_rack(node)) quiet.note(2 * other, Time(0));
      };
      for (const NodeId other : range(0, node == 0 ? nodes : 1)) tries(other);
      for (const uint32_t index : range(0, 8)) tries(surveyed_node(node, index, nodes));
      for (const BrokenLink& link : quiet.links(member, timing, false, true, Time(0))) {
        roll.known.links.report(link);
        if (link.reporter_is_beset(nodes)) roll.known.beset |= member.overlay().seat_of(node);
      }
    }
    EXPECT_THAT(roll.blamed(), ElementsAre(2, 3)) << nodes;
  }
}

TEST(Blame, OfTwoHalvesTheOneWithNodeZeroStays) {
  for (const uint32_t half : {1, 2, 3}) {
    Roll roll(2 * half);
    for (const NodeId node : range(0, half)) {
      for (const NodeId other : range(half, 2 * half)) roll.alarm(kCut, other, node);
    }
    EXPECT_THAT(roll.blamed(), ElementsAreArray(range(2 * half, 4 * half)));
  }
}

TEST(Blame, NobodyGoesIfNoMajorityWouldBeLeft) {
  for (const uint32_t nodes : {3, 8, 1000}) {
    Roll roll(nodes);
    roll.alarm(kCut, 1, 0);
    for (const NodeId node : range(0, nodes)) roll.miss(node, range(0, std::min(nodes, 9U)));
    EXPECT_THAT(roll.blamed(), IsEmpty());
    roll.member.retried_after = 7;
    EXPECT_TRUE(roll.verdict().value().binding);
    roll.member.retried_after = 0;
    EXPECT_FALSE(roll.verdict().value().binding);
  }
}

}  // namespace
}  // namespace lc::protocol::recovery
