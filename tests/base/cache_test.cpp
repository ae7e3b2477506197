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

TEST(CopyLines, CopiesToMemoryWhereverInItsPageTheDestinationBegins) {
  constexpr size_t kPageBytes = 4096;
  constexpr size_t kBytes = 5 * kCacheLineBytes + 7;
  Bytes memory(3 * kPageBytes);
  for (size_t i = 0; i < kBytes; ++i) memory[i] = static_cast<std::byte>(1 + i % 251);
  for (size_t lead = 0; lead < 3 * kCacheLineBytes; ++lead) {
    std::ranges::fill(std::span(memory).subspan(kBytes), std::byte{0});
    Bytes expected = memory;
    std::copy_n(memory.begin(), kBytes, &expected[kPageBytes + lead]);
    copy_lines(&memory[kPageBytes + lead], {memory.data(), kBytes}, CachePath::kToMemory);
    ASSERT_EQ(memory, expected) << lead;
  }
}

}  // namespace
}  // namespace lc
