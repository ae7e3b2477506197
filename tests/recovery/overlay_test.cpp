#include <gmock/gmock.h>

#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {
namespace {

using testing::Contains;

// Two ranks on every third node, and four on every seventh.
std::shared_ptr<Layout> ragged(uint32_t nodes) {
  std::vector<uint32_t> labels;
  for (const uint32_t step : {1, 3, 7, 7}) {
    for (uint32_t node = 0; node < nodes; node += step) labels.push_back(node);
  }
  return std::make_shared<Layout>(labels);
}

class AnySize : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Overlay, AnySize, testing::Values(1, 2, 3, 4, 5, 26, 27, 28, 100, 1000));

TEST_P(AnySize, EveryWitnessHasASeatAndEverySeatOneNode) {
  const Overlay overlay(GetParam(), kCommitteeSeats);
  const auto layout = ragged(GetParam());
  for (const NodeId witness : layout->witnesses()) EXPECT_NE(overlay.seat_of(witness), 0);
  uint64_t seats = 0;
  for (NodeId node = 0; node < GetParam(); ++node) seats += overlay.seat_of(node);
  EXPECT_EQ(seats, (uint64_t{1} << overlay.seat_count()) - 1);
}

TEST(Overlay, NoRackHasMostSeatsOrAllWitnessesIfNodesAreNumberedAcrossThemInTurn) {
  for (uint32_t nodes = kCommitteeSeats + 1; nodes <= 1100; ++nodes) {
    const Overlay overlay(nodes, kCommitteeSeats);
    const auto layout = ragged(nodes);
    for (const NodeId witness : layout->witnesses()) ASSERT_NE(overlay.seat_of(witness), 0);
    for (uint32_t racks = 3; racks <= 40; ++racks) {
      std::vector<Seats> seats(racks);
      for (NodeId node = 0; node < nodes; ++node) seats[node % racks] |= overlay.seat_of(node);
      for (const Seats of_rack : seats) ASSERT_LE(std::popcount(of_rack), 9) << nodes;
      const auto is_beside_node_0 = [&](NodeId node) { return node % racks == 0; };
      ASSERT_FALSE(std::ranges::all_of(layout->witnesses(), is_beside_node_0)) << nodes;
    }
  }
}

TEST_P(AnySize, LinksAndPartnersAreMutualAndFew) {
  const Overlay overlay(GetParam(), kCommitteeSeats);
  for (NodeId node = 0; node < GetParam(); ++node) {
    EXPECT_LE(overlay.links(node).size(), 18 + kCommitteeSeats);
    for (const NodeId other : overlay.links(node))
      ASSERT_THAT(overlay.links(other), Contains(node));
  }
  const auto layout = ragged(GetParam());
  const auto partners = [&](Rank rank) { return Membership{1, rank, layout}.partners(); };
  for (Rank rank = 0; rank < layout->rank_count(); ++rank) {
    EXPECT_LE(partners(rank).size(), 2 * kHeartbeatRings);
    for (const Rank other : partners(rank)) ASSERT_THAT(partners(other), Contains(rank));
  }
}

TEST_P(AnySize, PartnersHaveARelayThatIsLinkedToBoth) {
  const Overlay overlay(GetParam(), kCommitteeSeats);
  for (NodeId node = 0; node < GetParam(); ++node) {
    for (uint32_t ring = 0; ring < kHeartbeatRings; ++ring) {
      for (const NodeId partner : overlay.heartbeat_links(node, ring)) {
        const std::vector<NodeId> relays = overlay.relays(node, partner);
        ASSERT_EQ(relays.empty(), GetParam() == 2);
        ASSERT_TRUE(std::ranges::includes(overlay.links(node), relays));
        ASSERT_TRUE(std::ranges::includes(overlay.links(partner), relays));
      }
    }
  }
}

TEST(Overlay, TheSeamIsWhereTheMostNodesAreMissing) {
  using Nodes = std::vector<uint32_t>;
  EXPECT_EQ(find_seam(Nodes{0, 2, 3, 7, 8}, 10), 2);
  EXPECT_EQ(find_seam(Nodes{1, 3, 4, 5}, 10), 3);
  EXPECT_EQ(find_seam(Nodes{8, 7, 3, 2, 0}, 10), 1);
  EXPECT_EQ(find_seam(Nodes{4}, 10), 0);
}

// Node 12 is left between two gaps, and is now node 7.
TEST(Overlay, AGapInTheRingIsProbedOverPathsThatWereOpenBefore) {
  Membership member{.self = 7, .job_node_count = 64};
  for (uint32_t node = 0; node < 64; ++node) {
    if (node < 7 || node == 12 || node >= 18) member.job_nodes.push_back(node);
  }
  member.layout = std::make_shared<Layout>(member.job_nodes);
  std::vector<NodeId> relays;
  for (const Membership::Relays& route : member.routes_to(8)) {
    ASSERT_EQ(route.size(), 1);
    relays.push_back(route.front());
  }
  for (size_t i = 0; i < relays.size(); i += 2) {
    const std::vector<NodeId> open = Overlay(64, kCommitteeSeats).relays(12, 18);
    EXPECT_THAT(open, Contains(member.job_nodes[relays[i]]));
  }
  EXPECT_THAT(relays, testing::IsSupersetOf(member.overlay().relays(7, 8)));
}

// Nodes 25 and 39 are now 13 and 14, and no survivor was linked to both.
TEST(Overlay, AWideGapIsProbedOverAChainOfSuchPaths) {
  Membership member{.self = 13, .job_node_count = 64};
  for (uint32_t node = 0; node < 64; ++node) {
    if (node < 13 || node == 25 || node >= 39) member.job_nodes.push_back(node);
  }
  member.layout = std::make_shared<Layout>(member.job_nodes);
  const std::vector<Membership::Relays> routes = member.routes_to(14);
  const Overlay job(64, kCommitteeSeats);
  ASSERT_FALSE(routes.empty());
  for (size_t i = 0; i < routes.size(); i += 2) {
    NodeId at = 25;
    for (const NodeId relay : routes[i]) {
      EXPECT_THAT(job.links(at), Contains(member.job_nodes[relay]));
      at = member.job_nodes[relay];
    }
    EXPECT_THAT(job.links(at), Contains(39));
  }
}

TEST(Overlay, TwoNodesKeepTheirOnlyLinkOnTheLine) {
  EXPECT_TRUE(Overlay(2, kCommitteeSeats).on_line(0, 1, 0));
  EXPECT_FALSE(Overlay(3, kCommitteeSeats).on_line(1, 0, 0));
}

TEST(Overlay, ExactlyOneSideOfASplitIsAMajority) {
  for (uint32_t seats = 1; seats <= 8; ++seats) {
    const Overlay overlay(seats, kCommitteeSeats);
    const Seats all = (1U << seats) - 1;
    for (Seats side = 0; side <= all; ++side) {
      ASSERT_NE(overlay.is_majority(side), overlay.is_majority(all & ~side));
    }
  }
}

}  // namespace
}  // namespace lc::protocol::recovery
