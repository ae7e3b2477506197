// On machines that hwloc makes up.

#include "runtime/domains.hpp"

#include <gmock/gmock.h>

#include "support/scoped_environment.hpp"

namespace lc::runtime {
namespace {

using Sizes = std::vector<int>;

// How many ranks each domain has. Each rank is bound to the `width` processors around its own.
Sizes domains_on(const char* machine, int ranks, int stride = 1, int width = 1) {
  const lc::testing::ScopedEnvironment environment{{"HWLOC_SYNTHETIC", machine}};
  std::vector<cpu_set_t> cpus(ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    for (int each = 0; each < width; ++each)
      CPU_SET(rank * stride / width * width + each, &cpus[rank]);
  }
  const std::vector<uint32_t> domains = find_domains(cpus);
  EXPECT_TRUE(std::ranges::is_sorted(domains));
  Sizes sizes(domains.back() + 1);
  for (const uint32_t domain : domains) ++sizes.at(domain);
  return sizes;
}

constexpr const char* kTwoSockets = "package:2 [numa] l3:8 core:8 pu:1";

TEST(Domains, AreMemoriesIfCachesHaveTooFewRanks) {
  EXPECT_EQ(domains_on(kTwoSockets, 128), Sizes(2, 64));
  EXPECT_EQ(domains_on("package:2 group:4 [numa] l3:2 core:8 pu:1", 128), Sizes(8, 16));
  EXPECT_EQ(domains_on(kTwoSockets, 80), (Sizes{64, 16}));
}

TEST(Domains, AreCachesThatHaveEnough) {
  EXPECT_EQ(domains_on("package:1 [numa] l3:12 core:16 pu:1", 192), Sizes(12, 16));
}

TEST(Domains, AreTakenTogetherIfSmallOrMany) {
  EXPECT_EQ(domains_on("package:2 group:4 [numa] core:16 pu:1", 32, 4), Sizes(2, 16));
  EXPECT_EQ(domains_on("package:2 [numa] l3:12 core:16 pu:1", 384), Sizes(12, 32));
}

TEST(Domains, FollowHowRanksAreBound) {
  EXPECT_EQ(domains_on(kTwoSockets, 128, 1, 64), Sizes(2, 64));
  EXPECT_EQ(domains_on(kTwoSockets, 128, 1, 128), Sizes{128});
  EXPECT_EQ(domains_on(kTwoSockets, 128, 1, 0), Sizes{128});
}

TEST(Domains, OfVeryManyRanksAreCutUp) {
  EXPECT_EQ(domains_on("package:1 core:256 pu:1", 256), Sizes(4, 64));
}

TEST(Caches, AreKnownForRanksThatStayInOne) {
  const lc::testing::ScopedEnvironment environment{{"HWLOC_SYNTHETIC", kTwoSockets}};
  std::vector<cpu_set_t> cpus(4);
  for (const auto& [rank, cpu] : {std::pair(0, 0), {1, 6}, {1, 7}, {2, 8}, {3, 7}, {3, 8}})
    CPU_SET(cpu, &cpus[rank]);
  EXPECT_EQ(find_caches(cpus), (std::vector<uint32_t>{1, 1, 2, kUnknownCache}));
}

TEST(Domains, DoWithoutATopologyThatCannotBeRead) {
  const lc::testing::ScopedEnvironment environment{{"HWLOC_COMPONENTS", "stop"}};
  EXPECT_EQ(find_domains(std::vector<cpu_set_t>(32)), std::vector<uint32_t>(32, 0));
  EXPECT_EQ(find_domains(std::vector<cpu_set_t>(256)).back(), 3U);
}

}  // namespace
}  // namespace lc::runtime
