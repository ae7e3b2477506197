#include "shm/halo_digests.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace lc::shm {
namespace {

// One bundle of blocks, as ranks leave it.
class Bundle {
 public:
  static constexpr Seq kSeq = 3;
  static constexpr uint64_t kPlace = 5 * kCacheLineBytes;

  explicit Bundle(const std::vector<uint64_t>& sizes) {
    for (const uint64_t size : sizes) {
      const uint64_t offset = round_up(bytes_.size(), kCacheLineBytes);
      while (bytes_.size() < offset + size) bytes_.push_back(std::byte(random_()));
      extents_.emplace_back(offset, offset + size);
    }
    for (auto extent = extents_.rbegin(); extent != extents_.rend(); ++extent) {
      const ByteView block = ByteView(bytes_).first(extent->second).subspan(extent->first);
      if (!HaloDigests::has_parts(block.size())) continue;
      parts_.push_back(HaloDigests::parts_of(key, block, extent->first));
      digests.add({kSeq, kPlace + extent->first, &parts_.back()});
    }
  }

  std::span<std::byte> run(size_t first, size_t last) {
    return std::span(bytes_).first(extents_[last].second).subspan(extents_[first].first);
  }
  std::optional<Checksum> join(size_t first, size_t last, Seq seq = kSeq) {
    return digests.join(key, seq, kPlace + extents_[first].first, run(first, last));
  }

  const DigestKey key;
  HaloDigests digests;

 private:
  std::minstd_rand random_{1};
  Bytes bytes_;
  std::vector<std::pair<uint64_t, uint64_t>> extents_;
  std::deque<HaloDigests::Parts> parts_;
};

TEST(HaloDigests, AreThoseOfTheWholeMessageForAnyRunOfBlocks) {
  std::minstd_rand random(1);
  for (int trial = 0; trial < 90; ++trial) {
    const uint64_t grain = std::array{1, 64, 2048}[trial % 3];
    std::vector<uint64_t> sizes(6);
    for (uint64_t& size : sizes) size = random() % 7000 / grain * grain;
    Bundle bundle(sizes);
    for (size_t first = 0; first < sizes.size(); ++first) {
      bool has_parts = false;
      for (size_t last = first; last < sizes.size(); ++last) {
        has_parts |= HaloDigests::has_parts(sizes[last]);
        const Checksum whole = digest_of(bundle.key, bundle.run(first, last));
        ASSERT_EQ(bundle.join(first, last), has_parts ? std::optional(whole) : std::nullopt);
      }
    }
  }
}

TEST(HaloDigests, ReadNoBlockThatLiesWhereItsWriterExpected) {
  Bundle bundle({5000, 3001, 4097});
  const Checksum of_all = digest_of(bundle.key, bundle.run(0, 2));
  const Checksum of_last = digest_of(bundle.key, bundle.run(2, 2));
  for (size_t block = 0; block < 3; ++block) bundle.run(block, block)[1000] ^= std::byte{1};
  EXPECT_EQ(bundle.join(0, 2), of_all);
  EXPECT_EQ(bundle.join(2, 2), of_last);
}

TEST(HaloDigests, UseNoPartOfAnotherExchange) {
  Bundle bundle({5000});
  EXPECT_FALSE(bundle.join(0, 0, Bundle::kSeq + 1));
  bundle.digests.forget(Bundle::kSeq - 1);
  EXPECT_TRUE(bundle.join(0, 0));
  bundle.digests.forget(Bundle::kSeq);
  EXPECT_FALSE(bundle.join(0, 0));
}

}  // namespace
}  // namespace lc::shm
