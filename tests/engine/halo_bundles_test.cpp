#include "engine/halo_bundles.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace lc::engine {
namespace {

using protocol::kHaloBundleBytes;

TEST(HaloBundles, PutBlocksForOneNodeSideBySide) {
  HaloBundles bundles{};
  EXPECT_EQ(bundles.claim(1, 0, 7, 100), 0);
  EXPECT_EQ(bundles.claim(1, 0, 8, 100), kHaloBundleBytes);
  EXPECT_EQ(bundles.claim(1, 0, 7, kHaloBundleBytes / 2), 128);
  EXPECT_EQ(bundles.claim(1, 0, 7, kHaloBundleBytes / 2), 2 * kHaloBundleBytes);
  EXPECT_EQ(bundles.claim(1, 0, 7, kHaloBundleBytes), std::nullopt);
}

TEST(HaloBundles, AreTakenAgainOnlyWhenTheirOperationIsOver) {
  // Also where the stored numbers wrap around.
  HaloBundles bundles{};
  for (Seq seq = (1 << 30) - 1; seq < Seq{1} << 34; seq += 1 << 30) {
    NodeId to = 0;
    while (bundles.claim(seq, seq - 1, to, 8)) ++to;
    EXPECT_EQ(to * kHaloBundleBytes, HaloBundles::kAreaBytes);
    EXPECT_EQ(bundles.claim(seq + 1, seq - 1, 0, 8), std::nullopt);
    EXPECT_EQ(bundles.claim(seq + 1, seq, 5, 8), 0);
  }
}

TEST(HaloBundles, GiveNoByteTwiceToRanksThatClaimAtOnce) {
  constexpr uint64_t kBytes = 1000;
  HaloBundles bundles{};
  std::array<std::vector<uint64_t>, 4> places;
  {
    std::vector<std::jthread> ranks;
    for (std::vector<uint64_t>& own : places) {
      ranks.emplace_back([&] {
        while (const auto place = bundles.claim(1, 0, own.size() % 3, kBytes))
          own.push_back(*place);
      });
    }
  }
  std::vector<uint64_t> all;
  for (const std::vector<uint64_t>& own : places) all.insert(all.end(), own.begin(), own.end());
  std::ranges::sort(all);
  EXPECT_GT(all.size() * kBytes, HaloBundles::kAreaBytes * 3 / 4);
  EXPECT_LE(all.back() + kBytes, HaloBundles::kAreaBytes);
  for (size_t i = 1; i < all.size(); ++i) ASSERT_GE(all[i], all[i - 1] + kBytes);
}

}  // namespace
}  // namespace lc::engine
