#include "sim/sizes.hpp"

#include <bit>
#include <cmath>

#include "sum/packing.hpp"

namespace lc::sim {
namespace {

// Two of the codec's blocks for each partial, and many partials of the small sizes that make most
// of the traffic. Beyond the most ranks, widths grow steadily and are extrapolated.
constexpr size_t kMeasuredElements = 512;
constexpr uint32_t kFewestMeasuredRanks = 256;
constexpr uint32_t kMostMeasuredRanks = 2048;
constexpr size_t kDoublingsOfTrend = 4;
// The odd sample of data that does not pack may gain a little.
constexpr double kWidestPacked = 7.75;

// The partial of ranks [first, first + count), where count is a power of two. Adds the sizes of
// every sum on the way to `bytes`, by the logarithm of its ranks.
Bytes measure(const workload::Inputs& inputs, Rank first, uint32_t count,
              std::vector<Sizes::Widths>& bytes) {
  std::array<Bytes, 2> halves;
  std::array<double, kMeasuredElements> doubles{};
  const std::span raw = std::as_writable_bytes(std::span(doubles));
  std::vector<sum::Operand> operands;
  if (count == 1) {
    for (size_t i = 0; i < doubles.size(); ++i) doubles[i] = inputs.draw(first, i);
    operands = {{sum::Form::kRaw, raw}};
  } else {
    halves = {measure(inputs, first, count / 2, bytes),
              measure(inputs, first + count / 2, count / 2, bytes)};
    operands = {{sum::Form::kPartial, halves[0]}, {sum::Form::kPartial, halves[1]}};
    sum::combine({}, doubles.size(), operands, sum::Form::kRaw, raw).value();
  }
  Bytes partial(sum::partial_capacity_bytes({}, doubles.size(), count));
  Sizes::Widths& total = bytes[std::countr_zero(count)];
  total.packed += sum::pack(raw, partial).value_or(raw.size());
  partial.resize(sum::combine({}, doubles.size(), operands, sum::Form::kPartial, partial).value());
  total.partial += partial.size();
  return partial;
}

}  // namespace

Sizes::Sizes(const workload::Workload& workload) {
  const uint32_t ranks =
      std::clamp(std::bit_ceil(workload.ranks), kFewestMeasuredRanks, kMostMeasuredRanks);
  widths_.resize(std::bit_width(ranks));
  measure(workload::Inputs(workload), 0, ranks, widths_);
  for (size_t level = 0; level < widths_.size(); ++level) {
    widths_[level].partial /= kMeasuredElements * (ranks >> level);
    widths_[level].packed /= kMeasuredElements * (ranks >> level);
  }
  const double trend =
      (widths_.back().partial - widths_.rbegin()[kDoublingsOfTrend].partial) / kDoublingsOfTrend;
  while (widths_.size() <= std::bit_width(workload.ranks)) {
    widths_.push_back({widths_.back().partial + std::max(0.0, trend), widths_.back().packed});
  }
}

Sizes::Widths Sizes::widths_for(uint32_t ranks) const {
  const Widths* below = &widths_[std::bit_width(ranks) - 1];
  const double beyond = 1.0 * ranks / std::bit_floor(ranks) - 1;
  return {std::lerp(below[0].partial, below[1].partial, beyond),
          std::lerp(below[0].packed, below[1].packed, beyond)};
}

Size Sizes::of_partial(uint64_t count, uint32_t ranks) const {
  return {static_cast<uint64_t>(std::ceil(count * widths_for(ranks).partial))};
}

Size Sizes::of_raw(uint64_t count, uint32_t ranks) const {
  const double width = widths_for(ranks).packed;
  const auto packed_bytes = static_cast<uint64_t>(std::ceil(count * width));
  const bool pays = width <= kWidestPacked && packed_bytes < count * sizeof(double);
  return {count * sizeof(double), pays ? packed_bytes : 0};
}

}  // namespace lc::sim
