#include "base/cache.hpp"

#include <gtest/gtest.h>

namespace lc {
namespace {

TEST(CopyLines, CopiesItsBytesAndNoOthersAtEveryAlignment) {
  constexpr size_t kLongestBytes = 4 * kCacheLineBytes;
  Bytes source(kLongestBytes + 1);
  for (size_t i = 0; i < source.size(); ++i) source[i] = static_cast<std::byte>(1 + i % 251);

  for (const CachePath cache_path : {CachePath::kThroughCache, CachePath::kToMemory}) {
    for (size_t offset = 0; offset < kCacheLineBytes; ++offset) {
      for (size_t bytes = 0; bytes <= kLongestBytes; ++bytes) {
        const ByteView from = ByteView(source).subspan(1, bytes);
        Bytes copy(kLongestBytes + 2 * kCacheLineBytes);
        Bytes expected = copy;
        std::ranges::copy(from, &expected[offset]);
        copy_lines(&copy[offset], from, cache_path);
        ASSERT_EQ(copy, expected) << bytes << " bytes at " << offset;
      }
    }
  }
}

}  // namespace
}  // namespace lc
