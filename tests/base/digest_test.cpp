#include "base/digest.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <sodium.h>

#include <algorithm>
#include <random>
#include <set>

#include "support/scribbler.hpp"

namespace lc {
namespace {

using Wide = __uint128_t;

// In GF(2^128), bit by bit. For two words that is their carry-less product.
Wide times(Wide a, Wide b) {
  Wide product = 0;
  for (; b != 0; b >>= 1, a = a << 1 ^ (a >> 127) * 0x87) product ^= (b & 1) * a;
  return product;
}

// The definition in journal/keyed-hash.md.
Checksum defined_digest(const DigestKey& key, ByteView bytes) {
  std::vector<uint64_t> words(ceil_div(bytes.size(), 128) * 16);
  copy_bytes(bytes, reinterpret_cast<std::byte*>(words.data()));
  Wide value = 0;
  for (size_t i = 0; i < words.size(); ++i) {
    if (i % 256 == 0) value = times(value, Wide{key.point[1]} << 64 | key.point[0]);
    if (i % 16 < 8)
      value ^= times(words[i] ^ key.masks[i % 256], words[i + 8] ^ key.masks[i % 256 + 8]);
  }
  const uint64_t last[3] = {uint64_t(value), uint64_t(value >> 64), bytes.size()};
  Checksum digest;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&digest),
                             reinterpret_cast<const unsigned char*>(last), sizeof last,
                             key.finish.data());
  return digest;
}

// A target that the hash is not built for gets the portable code.
std::vector<int64_t> supported_targets() {
  std::vector<int64_t> targets;
  for (int64_t rest = hwy::SupportedTargets(); rest != 0; rest &= rest - 1)
    targets.push_back(rest & -rest);
  return targets;
}

class Digest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  Bytes random_bytes(size_t count) {
    Bytes bytes(count);
    for (std::byte& byte : bytes) byte = std::byte(random_());
    return bytes;
  }

  std::mt19937_64 random_{1};
  const DigestKey key_{random_bytes(32)};
};

INSTANTIATE_TEST_SUITE_P(On, Digest, testing::ValuesIn(supported_targets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

TEST_P(Digest, MeetsItsDefinitionAtEveryLengthAndAlignment) {
  for (size_t length = 0; length < 300'000; length += length < 4300 ? 1 : length / 2) {
    const size_t from = length % 67;
    const size_t to = length % 71;
    const Bytes source = random_bytes(from + length);
    const ByteView bytes = ByteView(source).subspan(from);
    const Checksum expected = defined_digest(key_, bytes);
    ASSERT_EQ(digest_of(key_, bytes), expected) << length;

    Bytes copy(to + length + kDigestUnitBytes, std::byte{0x55});
    Bytes expected_copy = copy;
    copy_bytes(bytes, &expected_copy[to]);
    ASSERT_EQ(copy_and_digest(key_, bytes, &copy[to]), expected) << length;
    ASSERT_TRUE(copy == expected_copy) << length;
  }
}

TEST_P(Digest, CopiesPastTheCacheToAnyPlace) {
  for (size_t length = 0; length < 9000; length += 1 + length / 8) {
    const Bytes source = random_bytes(length);
    for (size_t to = 0; to < 2 * kCacheLineBytes; to += 8) {
      Bytes copy(to + length + kDigestUnitBytes, std::byte{0x55});
      Bytes expected_copy = copy;
      copy_bytes(source, &expected_copy[to]);
      ASSERT_EQ(copy_and_digest(key_, source, &copy[to], CachePath::kToMemory),
                defined_digest(key_, source));
      ASSERT_TRUE(copy == expected_copy) << length;
    }
  }
}

TEST_P(Digest, MeetsItsDefinitionWhereEveryBitIsSet) {
  DigestKey key = key_;
  key.masks = {};
  key.point = {~uint64_t{0}, ~uint64_t{0}};
  Bytes bytes(3 * kDigestStretchBytes, std::byte{0xff});
  // An even number of equal products would cancel.
  for (size_t at = 0; at < bytes.size(); at += kDigestStretchBytes) bytes[at] = {};
  EXPECT_EQ(digest_of(key, bytes), defined_digest(key, bytes));
}

TEST_P(Digest, IsTheSameInParts) {
  for (int trial = 0; trial < 100; ++trial) {
    const Bytes bytes = random_bytes(random_() % 20'000);
    Bytes copy(bytes.size());
    Digester digester(key_);
    for (ByteView rest = bytes; !rest.empty();) {
      const ByteView part = rest.first(std::min(rest.size(), random_() % 40 * kDigestUnitBytes));
      rest = rest.subspan(part.size());
      const CachePath path = random_() % 2 == 0 ? CachePath::kThroughCache : CachePath::kToMemory;
      random_() % 2 == 0 ? digester.add(part) : digester.copy(part, copy.data(), path);
    }
    ASSERT_EQ(digester.finish(), digest_of(key_, bytes));
  }
}

TEST_P(Digest, IsTheSameWithAPartThatWasHashedByItself) {
  for (int trial = 0; trial < 300; ++trial) {
    const Bytes storage = random_bytes(12'000);
    const ByteView bytes = storage;
    const size_t offset = trial % 2 == 0 ? random_() % 5000 : random_() % 5 * 1024;
    const ByteView middle = bytes.subspan(offset, random_() % 7000);
    const DigestPart part = Digester::part_of(key_, middle, offset % kDigestStretchBytes);
    ASSERT_TRUE(part.fits(offset) && !part.fits(offset + kDigestUnitBytes));
    Digester digester(key_);
    digester.add(bytes.first(round_up(offset, kDigestUnitBytes)));
    digester.join(part);
    digester.add(bytes.subspan(digester.bytes()));
    ASSERT_EQ(digester.finish(), digest_of(key_, bytes));
  }
}

TEST_P(Digest, TellsEveryFlippedBit) {
  constexpr size_t kBytes = kDigestStretchBytes + kDigestUnitBytes + 5;
  for (Bytes bytes : {Bytes(kBytes), random_bytes(kBytes)}) {
    std::set<Checksum> seen{digest_of(key_, bytes)};
    for (size_t bit = 0; bit < 8 * kBytes; ++bit) {
      bytes[bit / 8] ^= std::byte(1 << bit % 8);
      ASSERT_TRUE(seen.insert(digest_of(key_, bytes)).second) << bit;
      bytes[bit / 8] ^= std::byte(1 << bit % 8);
    }
  }
}

TEST_P(Digest, TellsRunsOfZerosApartAndStretchesThatChangedPlaces) {
  const Bytes zeros(2 * kDigestStretchBytes);
  std::set<Checksum> seen;
  for (size_t length = 0; length <= zeros.size(); ++length)
    ASSERT_TRUE(seen.insert(digest_of(key_, ByteView(zeros).first(length))).second) << length;

  Bytes bytes = random_bytes(2 * kDigestStretchBytes);
  const Checksum before = digest_of(key_, bytes);
  std::ranges::rotate(bytes, bytes.begin() + kDigestStretchBytes);
  EXPECT_NE(digest_of(key_, bytes), before);
}

TEST_P(Digest, IsThatOfTheCopyWhileTheSourceChanges) {
  Bytes source = random_bytes(2 * kDigestUnitBytes + 40);
  Bytes copy(source.size());
  const test::Scribbler scribbler(source);
  for (int trial = 0; trial < 30'000; ++trial) {
    const Checksum digest = copy_and_digest(key_, source, copy.data());
    ASSERT_EQ(digest, digest_of(key_, copy));
  }
}

TEST(DigestKey, HasNoWordInCommonWithItselfOrAnother) {
  std::set<uint64_t> words;
  for (const int last : {0, 1}) {
    std::array<std::byte, 32> seed{};
    seed.back() = std::byte(last);
    const DigestKey key(seed);
    const auto finish = std::bit_cast<std::array<uint64_t, 2>>(key.finish);
    words.insert(key.masks.begin(), key.masks.end());
    words.insert({key.point[0], key.point[1], finish[0], finish[1]});
  }
  EXPECT_EQ(words.size(), 2 * (256 + 4));
}

}  // namespace
}  // namespace lc
