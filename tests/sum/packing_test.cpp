#include "sum/packing.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <limits>
#include <random>

namespace lc::sum {
namespace {

std::vector<double> normal_values(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::normal_distribution<double> normal(0, 3e-7);
  std::vector<double> values(count);
  for (double& value : values) value = normal(random);
  return values;
}

std::optional<Bytes> packed(const std::vector<double>& values) {
  Bytes out(values.size() * sizeof(double));
  const std::optional<size_t> bytes = pack(std::as_bytes(std::span(values)), out);
  if (!bytes) return std::nullopt;
  return Bytes(out.begin(), out.begin() + *bytes);
}

void expect_round_trip(const std::vector<double>& values) {
  const std::optional<Bytes> bytes = packed(values);
  ASSERT_TRUE(bytes);
  Bytes back(values.size() * sizeof(double));
  ASSERT_TRUE(unpack(*bytes, back));
  EXPECT_TRUE(std::ranges::equal(back, std::as_bytes(std::span(values))));
}

TEST(Packing, SavesAnEighthOfValuesOfOneScale) {
  const std::vector<double> values = normal_values(16384, 1);
  EXPECT_LT(packed(values).value().size(), 0.89 * 8 * values.size());
}

TEST(Packing, ReturnsEveryBitForAnyLength) {
  for (size_t count = 1024; count <= 1290; ++count) expect_round_trip(normal_values(count, count));
}

TEST(Packing, ReturnsSpecialValuesBitForBit) {
  using Limits = std::numeric_limits<double>;
  for (const double special : {0.0, -0.0, Limits::denorm_min(), Limits::max(), -Limits::infinity(),
                               std::bit_cast<double>(0xfff0'0000'dead'beef)}) {
    std::vector<double> values = normal_values(4096, 2);
    values[1500] = values.back() = special;
    expect_round_trip(values);
  }
  expect_round_trip(std::vector<double>(4096, 0.0));
}

TEST(Packing, DeclinesValuesOfManyScales) {
  std::vector<double> values = normal_values(4096, 3);
  for (size_t i = 0; i < values.size(); ++i) values[i] = std::ldexp(values[i], i % 80);
  EXPECT_FALSE(packed(values));
}

TEST(Packing, RejectsTooFewOrTooManyBytes) {
  Bytes bytes = packed(normal_values(1024, 4)).value();
  Bytes back(1024 * sizeof(double));
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(unpack(Bytes(bytes.begin(), bytes.begin() + size), back));
  bytes.emplace_back();
  EXPECT_FALSE(unpack(bytes, back));
}

}  // namespace
}  // namespace lc::sum
