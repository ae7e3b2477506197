#include "sim/data/sizes.hpp"

#include <bit>
#include <cmath>
#include <numbers>

#include "sum/packing.hpp"
#include "sum/section.hpp"

namespace lc::sim {
namespace {

using sum::Form;
using sum::Truncation;

// Two of the codec's blocks for each partial, and many partials of the small sizes that make most
// of the traffic. Beyond the most ranks, widths grow steadily and are extrapolated.
constexpr size_t kMeasuredElements = 2 * sum::kBlockElements;
constexpr uint32_t kFewestMeasuredRanks = 256;
constexpr uint32_t kMostMeasuredRanks = 2048;
constexpr size_t kDoublingsOfTrend = 4;
// The odd sample of data that does not pack may gain a little.
constexpr double kWidestPacked = 7.75;

Bytes partial_of(std::span<const sum::Operand> operands, uint32_t ranks, Truncation truncation) {
  const sum::Reduction reduction{.truncation = truncation};
  Bytes out(sum::partial_capacity_bytes(reduction, kMeasuredElements, ranks));
  out.resize(sum::combine(reduction, kMeasuredElements, operands, Form::kPartial, out).value());
  return out;
}

double slack_of_first_block(ByteView partial) {
  sum::Section section;
  return sum::read_section<double>(partial, sum::kBlockElements, section) ? section.slack : 0;
}

}  // namespace

Sizes::Sizes(const workload::Workload& workload) {
  const uint32_t ranks =
      std::clamp(std::bit_ceil(workload.ranks), kFewestMeasuredRanks, kMostMeasuredRanks);
  levels_.resize(std::bit_width(ranks));
  measure(workload::Inputs(workload), 0, ranks, ranks);
  const auto trend = [&](double Level::*width) {
    const double growth = levels_.back().*width - levels_.rbegin()[kDoublingsOfTrend].*width;
    return std::max(0.0, growth / kDoublingsOfTrend);
  };
  const double partial_trend = trend(&Level::partial_width);
  const double truncated_trend = trend(&Level::truncated_width);
  while (levels_.size() <= std::bit_width(workload.ranks)) {
    const Level last = levels_.back();
    levels_.push_back({last.partial_width + partial_trend, last.truncated_width + truncated_trend,
                       last.packed_width, std::numbers::sqrt2 * last.slack, 2 * last.mean_square});
  }
}

// The partial of `ranks` ranks from `first`, a power of two. Every sum on the way goes into the
// means of its level.
Bytes Sizes::measure(const workload::Inputs& inputs, Rank first, uint32_t ranks,
                     uint32_t all_ranks) {
  std::array<Bytes, 2> halves;
  std::array<double, kMeasuredElements> doubles{};
  const std::span raw = std::as_writable_bytes(std::span(doubles));
  std::vector<sum::Operand> operands;
  if (ranks == 1) {
    for (size_t i = 0; i < doubles.size(); ++i) doubles[i] = inputs.draw(first, i);
    operands = {{Form::kRaw, raw}};
  } else {
    halves = {measure(inputs, first, ranks / 2, all_ranks),
              measure(inputs, first + ranks / 2, ranks / 2, all_ranks)};
    operands = {{Form::kPartial, halves[0]}, {Form::kPartial, halves[1]}};
    sum::combine({}, doubles.size(), operands, Form::kRaw, raw).value();
  }
  Bytes partial = partial_of(operands, ranks, Truncation::kNever);
  const Bytes truncated = partial_of(operands, ranks, Truncation::kWanted);
  std::array<std::byte, sizeof doubles> packed{};

  Level& level = levels_[std::countr_zero(ranks)];
  const double weight = 1.0 * ranks / all_ranks / kMeasuredElements;
  level.partial_width += weight * partial.size();
  level.truncated_width += weight * truncated.size();
  level.packed_width += weight * sum::pack(raw, packed).value_or(raw.size());
  level.slack += weight * kMeasuredElements * slack_of_first_block(truncated);
  for (const double value : doubles) {
    level.mean_square += weight * value * value;
    if (level.slack > 0 && value != 0) level.exponent_shares[std::ilogb(value)] += weight;
  }
  return partial;
}

double Sizes::between_levels(uint32_t ranks, double Level::*figure) const {
  const Level* below = &levels_[std::bit_width(ranks) - 1];
  return std::lerp(below[0].*figure, below[1].*figure, 1.0 * ranks / std::bit_floor(ranks) - 1);
}

Size Sizes::of_partial(uint64_t count, uint32_t ranks, Truncation truncation, double slack) const {
  const bool truncates = truncation == Truncation::kWanted || slack > 0;
  const double width =
      between_levels(ranks, truncates ? &Level::truncated_width : &Level::partial_width);
  return {.bytes = static_cast<uint64_t>(std::ceil(count * width)),
          .slack = truncates ? slack + between_levels(ranks, &Level::slack) : 0};
}

Size Sizes::of_raw(uint64_t count, uint32_t ranks) const {
  const double width = between_levels(ranks, &Level::packed_width);
  const auto packed_bytes = static_cast<uint64_t>(std::ceil(count * width));
  const bool pays = width <= kWidestPacked && packed_bytes < count * sizeof(double);
  return {count * sizeof(double), pays ? packed_bytes : 0};
}

// An element is in doubt if a boundary between two doubles falls within the slack, which the codec
// takes up to a power of two. A sample has too few of the sums that nearly cancel, so the chance is
// at least what it is for a normal distribution, whose every binade below sigma adds as much.
double Sizes::chance_of_doubt(uint32_t ranks, double slack) const {
  if (slack == 0) return 0;
  const int doubtful_exponent = std::ilogb(slack) + std::numeric_limits<double>::digits;
  double in_sample = 0;
  for (const auto& [exponent, share] : levels_[std::bit_width(ranks) - 1].exponent_shares)
    in_sample += std::ldexp(share, std::min(doubtful_exponent - exponent, 0));
  const double density =
      std::sqrt(2 / std::numbers::pi / between_levels(ranks, &Level::mean_square));
  const double each_binade = std::min(std::ldexp(density, doubtful_exponent), 1.0);
  return std::max(in_sample, each_binade * (1 - std::ilogb(each_binade)));
}

}  // namespace lc::sim
