#include "protocol/schedule/shares.hpp"

#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

constexpr NodeRange kRow{8, 16};

// 64 nodes in rows of eight.
class Substitutes : public testing::Test {
 protected:
  // How many pieces each node of kRow sums.
  std::map<NodeId, uint32_t> work(const std::vector<NodeId>& declined, uint32_t pieces) {
    operation_.count = pieces * operation_.plan.piece_elements;
    Shares shares(grid_, operation_);
    for (const NodeId node : declined) shares.add_declined(node);
    std::map<NodeId, uint32_t> work;
    for (uint32_t piece = 0; piece < pieces; ++piece)
      ++work[shares.acting_owner(grid_.row_of(kRow.first), piece)];
    return work;
  }

  Operation operation_{.plan = {.piece_elements = 64, .row_nodes = 8, .upper_radix = 3}};
  Grid grid_{64, operation_.plan};
};

TEST_F(Substitutes, ShareOneNodesPiecesEvenly) {
  const auto pieces = work({13}, 56);
  EXPECT_EQ(pieces.size(), 7);
  for (const auto& [node, count] : pieces) EXPECT_EQ(count, 8) << node;
}

TEST_F(Substitutes, DoSoForAStragglerToo) {
  operation_.plan.straggler = 13;
  EXPECT_EQ(work({}, 56), work({13}, 56));
}

TEST_F(Substitutes, OfSeveralNeighboursAreNotAllTheSameNode) {
  const auto pieces = work({9, 10, 11}, 128);
  EXPECT_EQ(pieces.size(), 5);
  for (const auto& [node, count] : pieces) EXPECT_NEAR(count, 128 / 5.0, 4) << node;
}

// Each node knows of its own choice, and of any part of the others'.
TEST_F(Substitutes, AreFoundWhateverEachNodeKnows) {
  std::mt19937_64 random(1);
  operation_.count = 64 * operation_.plan.piece_elements;
  for (int trial = 0; trial < 2000; ++trial) {
    const uint64_t declined = trial % 4 == 0 ? UINT64_MAX : random();
    operation_.plan.straggler = trial % 3 == 0 ? kRow.first + random() % 8 : Plan::kNoStraggler;
    const auto knowing = [&](uint64_t known) {
      Shares shares(grid_, operation_);
      for (NodeId node = kRow.first; node < kRow.end; ++node) {
        if ((declined & known) >> node & 1) shares.add_declined(node);
      }
      return shares;
    };
    const uint32_t piece = random() % 64;
    NodeId at = knowing(random()).acting_owner(grid_.row_of(kRow.first), piece);
    for (uint32_t hop = 0; hop < kRow.size() && (declined >> at & 1); ++hop)
      at = knowing(random()).successor(at, piece);
    ASSERT_EQ(at, knowing(UINT64_MAX).acting_owner(grid_.row_of(kRow.first), piece));
    ASSERT_NE(at, operation_.plan.straggler);
  }
}

TEST(SharesThatChangeAtRandom, CountEveryRankOnce) {
  for (uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    run_random_job(seed, {.decline_permille = 1U << seed % 9,
                          .sums_ahead = seed % 2 == 0,
                          .stragglers = seed % 5 == 0,
                          .packs = seed % 7 == 0,
                          .cancels = seed % 4 == 0});
  }
}

}  // namespace
}  // namespace lc::protocol
