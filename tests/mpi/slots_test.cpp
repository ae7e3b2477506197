#include "mpi/slots.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace lc::mpi {
namespace {

template <typename T>
Bytes slot_of(const Slots& slots, const std::vector<T>& numbers, uint64_t index = 0) {
  Bytes slot(slots.bytes_each());
  slots.fill(index, std::as_bytes(std::span(numbers)).data(), slot.data());
  return slot;
}

// One rank has the lowest bit of the range, and all others the highest number.
template <typename T>
void expect_room_for_the_widest_partial(T least, T greatest, size_t count) {
  constexpr int kRanks = 1023;
  const T both[] = {least, greatest, 0, std::numeric_limits<T>::infinity()};
  const lc_type type = sizeof(T) == 4 ? LC_FLOAT32 : LC_FLOAT64;
  const Slots slots(type, count, kRanks,
                    exponents_of(format_of(type), std::as_bytes(std::span(both))));
  Bytes total = slot_of(slots, std::vector(count, least));
  for (const T term : {greatest, -greatest}) {
    const Bytes slot = slot_of(slots, std::vector(count, term));
    for (int rank = 1; rank < kRanks; ++rank) Slots::add(slot, total);
  }
  std::vector<T> out(count);
  EXPECT_TRUE(slots.round(0, total.data(), 0, std::as_writable_bytes(std::span(out))));
  EXPECT_EQ(out, std::vector(count, least));
}

template <typename T>
void expect_room_for_any_range() {
  using Limits = std::numeric_limits<T>;
  for (const size_t count : {1, 7, 9, 256}) {
    expect_room_for_the_widest_partial(Limits::denorm_min(), Limits::max(), count);
    for (int spread = 0; spread <= 64; ++spread) {
      const T greatest = std::ldexp(2 - Limits::epsilon(), spread);
      expect_room_for_the_widest_partial(1 + Limits::epsilon(), -greatest, count);
    }
  }
}

TEST(Slots, HaveRoomForAnyPartialOfTheirRange) {
  expect_room_for_any_range<double>();
  expect_room_for_any_range<float>();
}

TEST(Slots, OfOrdinaryDataAreSmallOnManyRanks) {
  const double ends[] = {1e-6, 1e3};
  const Slots slots(LC_FLOAT64, 256, 8192, exponents_of(kDouble, std::as_bytes(std::span(ends))));
  EXPECT_LT(slots.bytes_each(), 13 * 256);
}

TEST(Slots, OfAnotherBlockSpoilTheSum) {
  std::vector<double> numbers(512, 1);
  const Slots slots(LC_FLOAT64, numbers.size(), 4);
  Bytes total = slot_of(slots, numbers, 0);
  Slots::add(slot_of(slots, numbers, 1), total);
  Slots::add(slot_of(slots, numbers, 0), total);
  EXPECT_FALSE(slots.round(0, total.data(), 0, std::as_writable_bytes(std::span(numbers))));
}

}  // namespace
}  // namespace lc::mpi
