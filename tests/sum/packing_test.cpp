#include "sum/packing.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <limits>
#include <random>

#include "base/wire.hpp"
#include "sum/grouping.hpp"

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

class Packing : public OnEveryTarget {};
LC_ON_EVERY_TARGET(Packing);

// Machines with different kernels, and different builds, have to understand each other.
TEST_P(Packing, IsAsDocumented) {
  std::vector<double> values(2 * 256 + 1);
  std::fill_n(&values[256], 65, 1.0);
  values[256 + 2] = -0x1p-8;
  values[256 + 57] = 0x1.0000000000001p-7;
  values.back() = 3;

  Bytes expected;
  WireWriter out(expected);
  out.put(uint32_t{0}, uint32_t{1 | 1 << 4 | 1 << 8 | 1016 << 16});
  out.put(~uint64_t{0}, uint64_t{1}, uint64_t{0}, uint64_t{0});
  for (size_t i = 0; i < 56; ++i) {
    const uint64_t of_last_row = i == 49 ? 2 : i < 8 && i != 1 ? 0xe0 : 0;
    out.put(of_last_row << 56 | uint64_t{7} << 53 | (i == 2));
  }
  out.put(uint8_t{2}, uint8_t{0xff}, std::bit_cast<uint64_t>(1.0), uint32_t{2 | 1017 << 16},
          std::bit_cast<uint64_t>(3.0));
  EXPECT_EQ(packed(values), expected);
}

TEST_P(Packing, LeavesOutZeros) {
  std::vector<double> values(4096);
  EXPECT_EQ(packed(values).value().size(), 64U);
  EXPECT_TRUE(seem_mostly_zeros(std::as_bytes(std::span(values))));
  for (size_t one_in = 1; one_in < 300; ++one_in) {
    values = normal_values(4096 + one_in, one_in);
    EXPECT_FALSE(seem_mostly_zeros(std::as_bytes(std::span(values))));
    for (double& value : values) value = random_() % one_in == 0 ? value : 0;
    EXPECT_LT(packed(values).value().size(), (0.2 + 9.0 / one_in) * values.size());
    expect_round_trip(values);
    for (double& value : values) value = value == 0 ? 1.5 : 0;
    expect_round_trip(values);
  }
}

TEST_P(Packing, IsAnOperandOfAnyReduction) {
  const auto inputs = workload_inputs<double>(workload::DataKind::kForces, 3, 5000, 1);
  std::vector<OwnedOperand> operands = raw_operands(inputs);
  for (const Reduction reduction : {Reduction{}, {.exact = false}, {LC_FLOAT64, LC_MAX}}) {
    const OwnedOperand plain = combined(reduction, 5000, operands, Form::kRaw);
    std::vector mixed{sum::packed(operands[0]), operands[1], sum::packed(operands[2])};
    ASSERT_LT(mixed[0].bytes().size(), 8 * 5000U);
    EXPECT_TRUE(
        std::ranges::equal(combined(reduction, 5000, mixed, Form::kRaw).bytes(), plain.bytes()));
    mixed[0].storage.emplace_back();
    EXPECT_THROW(combined(reduction, 5000, mixed, Form::kRaw), std::bad_optional_access);
  }
}

TEST_P(Packing, SavesAnEighthOfValuesOfOneScale) {
  const std::vector<double> values = normal_values(16384, 1);
  EXPECT_LT(packed(values).value().size(), 0.882 * 8 * values.size());
}

TEST_P(Packing, ReturnsEveryBitForAnyLength) {
  for (size_t count = 1024; count <= 1290; ++count) expect_round_trip(normal_values(count, count));
}

TEST_P(Packing, ReturnsSpecialValuesBitForBit) {
  using Limits = std::numeric_limits<double>;
  for (const double special : {0.0, -0.0, Limits::denorm_min(), Limits::max(), -Limits::infinity(),
                               std::bit_cast<double>(0xfff0'0000'dead'beef)}) {
    std::vector<double> values = normal_values(4096, 2);
    values[1500] = values.back() = special;
    expect_round_trip(values);
  }
  expect_round_trip(std::vector<double>(4096, 0.0));
}

TEST_P(Packing, DeclinesValuesOfManyScales) {
  std::vector<double> values = normal_values(4096, 3);
  for (size_t i = 0; i < values.size(); ++i) values[i] = std::ldexp(values[i], i % 80);
  EXPECT_FALSE(packed(values));
}

TEST_P(Packing, RejectsTooFewOrTooManyBytes) {
  Bytes bytes = packed(normal_values(1024, 4)).value();
  Bytes back(1024 * sizeof(double));
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(unpack(Bytes(bytes.begin(), bytes.begin() + size), back));
  bytes.emplace_back();
  EXPECT_FALSE(unpack(bytes, back));
}

}  // namespace
}  // namespace lc::sum
