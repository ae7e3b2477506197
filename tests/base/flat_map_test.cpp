#include "base/flat_map.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace lc {
namespace {

TEST(FlatMap, AgreesWithAStandardMapAsItGrows) {
  std::mt19937 random(1);
  FlatMap<int> flat;
  std::map<uint32_t, int> expected;
  for (int turn = 0; turn < 20'000; ++turn) {
    const uint32_t key = random() % 3000 << 20;  // Zero included, and alike in the low bits.
    const int* found = flat.find(key);
    ASSERT_EQ(found != nullptr, expected.contains(key));
    ASSERT_EQ(++flat.find_or_add(key, turn), ++expected.try_emplace(key, turn).first->second);
  }
  size_t visited = 0;
  flat.for_each([&](int& /*value*/) { ++visited; });
  EXPECT_EQ(visited, expected.size());
}

}  // namespace
}  // namespace lc
