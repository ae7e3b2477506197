// Whom a verdict names when every rank has answered the roll call.

#include "protocol/recovery/blame.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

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
    const Overlay overlay = member.overlay();
    Seats missed = 0;
    for (const NodeId to : nodes) missed |= to != from ? overlay.seat_of(to) : 0;
    const auto standing =
        overlay.is_majority(missed) ? BrokenLink::Standing::kBeset : BrokenLink::Standing::kUnknown;
    for (const NodeId to : nodes) {
      if (to != from)
        known.report({sign, static_cast<uint8_t>(nodes.size()), from, to, standing},
                     overlay.seat_of(from));
    }
  }

  // Its data to `stuck` has stood still for a second, and that to `quiet` has just stalled.
  void observe(NodeId node, const std::vector<NodeId>& stuck, const std::vector<NodeId>& quiet) {
    std::vector<JobRank> members(member.layout->rank_count());
    std::iota(members.begin(), members.end(), 0);
    QuietPeers peers;
    for (Time now{}; now <= Time(1s); now += 250ms) {
      for (const NodeId other : stuck) peers.note(2 * other, now);
    }
    for (const NodeId other : quiet) peers.note(2 * other, Time(1s));
    for (const BrokenLink& link :
         peers.links({1, 2 * node, member.layout, members}, Timing(2s, 60s), false, true, Time(1s)))
      known.report(link, member.overlay().seat_of(node));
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

std::vector<NodeId> seats_of(const Overlay& overlay) {
  std::vector<NodeId> nodes = range(0, overlay.seat_count());
  for (NodeId& node : nodes) node = overlay.node_at(node);
  return nodes;
}

// No data passes between the nodes that are `cut_off` and the others.
struct Split {
  // Each size is as likely as any other. The side with a majority of the seats is not cut off.
  Split(uint32_t nodes, std::mt19937& random) : roll(nodes), cut_off(nodes) {
    std::vector<NodeId> order = range(0, nodes);
    std::ranges::shuffle(order, random);
    order.resize(1 + random() % (nodes / 2));
    Seats seats = 0;
    for (const NodeId node : order) {
      cut_off[node] = true;
      seats |= roll.member.overlay().seat_of(node);
    }
    if (roll.member.overlay().is_majority(seats)) cut_off.flip();
  }

  std::vector<NodeId> across(NodeId from, std::vector<NodeId> nodes) const {
    std::erase_if(nodes, [&](NodeId node) { return cut_off[node] == cut_off[from]; });
    return nodes;
  }

  // Some nodes send to one node, and some to all. Only the ends of those links survey.
  void stall(std::mt19937& random) {
    const std::vector<NodeId> all = range(0, cut_off.size());
    std::map<NodeId, std::vector<NodeId>> stuck;
    for (uint32_t senders = 1 + random() % all.size(); senders > 0; --senders) {
      const NodeId from = random() % all.size();
      std::vector<NodeId> far = across(from, all);
      if (random() % 8 != 0) far = {far[random() % far.size()]};
      if (stuck.empty() || random() % 8 == 0) roll.alarm(kCut, from, far.front());
      for (const NodeId to : far) {
        stuck[from].push_back(to);
        stuck.try_emplace(to);
      }
    }
    for (const auto& [node, peers] : stuck)
      roll.observe(node, peers, across(node, seats_of(roll.member.overlay())));
  }

  Roll roll;
  std::vector<bool> cut_off;
};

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

TEST(Blame, SoDoesOneWhoseLinksAllWeighTheSame) {
  for (const auto& [nodes, first, end] :
       {std::array{16U, 8U, 16U}, {12U, 0U, 5U}, {20U, 5U, 13U}}) {
    Roll roll(nodes);
    std::vector<NodeId> rest = range(0, nodes);
    rest.erase(rest.begin() + first, rest.begin() + end);
    roll.alarm(kCut, first, rest.front());
    for (const NodeId node : range(first, end)) roll.observe(node, rest, {});
    for (const NodeId node : rest) roll.observe(node, range(first, end), {});
    EXPECT_THAT(roll.blamed(), ElementsAreArray(range(2 * first, 2 * end))) << nodes;
  }
}

// Data goes through the witnesses, so most of the links that are kept end at one of those.
TEST(Blame, AWitnessIsNotBlamedForItsManyLinksToARack) {
  for (const uint32_t nodes : {12, 24, 100}) {
    Roll roll(nodes);
    const std::vector<NodeId> rack = range(1, 1 + nodes * 5 / 12);
    const auto in_rack = [&](NodeId node) { return std::ranges::count(rack, node) > 0; };
    roll.alarm(kCut, 1, 0);
    for (const NodeId node : range(0, nodes)) {
      std::vector<NodeId> tried = node == 0 ? range(0, nodes) : seats_of(roll.member.overlay());
      std::erase_if(tried, [&](NodeId other) { return in_rack(other) == in_rack(node); });
      roll.observe(node, {}, tried);
    }
    EXPECT_THAT(roll.blamed(), ElementsAre(2, 3)) << nodes;
  }
}

TEST(Blame, OfAnySplitOnlyTheSideWithoutAMajorityGoes) {
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    Split split(2 + random() % (seed % 20 == 0 ? 200 : 40), random);
    split.stall(random);
    const std::vector<Rank> blamed = split.roll.blamed();
    ASSERT_FALSE(blamed.empty()) << "seed " << seed;
    for (const Rank rank : blamed) ASSERT_TRUE(split.cut_off[rank / 2]) << "seed " << seed;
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
    for (const NodeId node : range(0, nodes)) roll.miss(node, seats_of(roll.member.overlay()));
    EXPECT_THAT(roll.blamed(), IsEmpty());
    roll.member.retried_after = 7;
    EXPECT_TRUE(roll.verdict().value().binding);
    roll.member.retried_after = 0;
    EXPECT_FALSE(roll.verdict().value().binding);
  }
}

}  // namespace
}  // namespace lc::protocol::recovery
