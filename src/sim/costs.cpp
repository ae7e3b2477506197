#include "sim/costs.hpp"

#include <bit>
#include <cmath>

#include "workload/inputs.hpp"

namespace lc::sim {
namespace {

// A few of the codec's blocks. Beyond this many ranks, widths grow steadily and are extrapolated.
constexpr size_t kMeasuredElements = 512;
constexpr uint32_t kMostMeasuredRanks = 2048;
constexpr size_t kDoublingsOfTrend = 4;

// Against a copy of one raw vector.
constexpr double kRawOperandCost = 0.54;
constexpr double kPartialOperandCost = 1.78;
constexpr double kRawOutputCost = 0.5;
constexpr double kPartialOutputCost = 2.47;

// The partial of ranks [first, first + count), where count is a power of two. Adds the size of
// every partial on the way to `bytes`, by the logarithm of its ranks.
Bytes measure(const workload::Inputs& inputs, Rank first, uint32_t count,
              std::vector<double>& bytes) {
  std::array<Bytes, 2> halves;
  std::array<double, kMeasuredElements> raw{};
  std::vector<sum::Operand> operands;
  if (count == 1) {
    for (size_t i = 0; i < raw.size(); ++i) raw[i] = inputs.draw(first, i);
    operands = {{sum::Form::kRaw, std::as_bytes(std::span(raw))}};
  } else {
    halves = {measure(inputs, first, count / 2, bytes),
              measure(inputs, first + count / 2, count / 2, bytes)};
    operands = {{sum::Form::kPartial, halves[0]}, {sum::Form::kPartial, halves[1]}};
  }
  Bytes partial(sum::partial_capacity_bytes({}, raw.size(), count));
  partial.resize(sum::combine({}, raw.size(), operands, sum::Form::kPartial, partial).value());
  bytes[std::countr_zero(count)] += partial.size();
  return partial;
}

std::vector<double> measure_element_bytes(const workload::Workload& workload) {
  const uint32_t ranks = std::min(std::bit_ceil(workload.ranks), kMostMeasuredRanks);
  std::vector<double> bytes(std::bit_width(ranks));
  measure(workload::Inputs(workload), 0, ranks, bytes);
  for (size_t level = 0; level < bytes.size(); ++level) {
    bytes[level] /= kMeasuredElements * (ranks >> level);
  }
  const size_t span = std::min(kDoublingsOfTrend, bytes.size() - 1);
  const double trend = span == 0 ? 0 : (bytes.back() - bytes.end()[-1 - span]) / span;
  while (bytes.size() <= std::bit_width(workload.ranks)) {
    bytes.push_back(bytes.back() + std::max(0.0, trend));
  }
  return bytes;
}

}  // namespace

Costs::Costs(const Scenario& scenario)
    : copy_rate_(scenario.machine.host.core_copy), exact_(scenario.exact()) {
  if (exact_) element_bytes_ = measure_element_bytes(scenario.workload);
}

uint64_t Costs::bytes_of(sum::Form form, uint64_t count, uint32_t ranks) const {
  if (form == sum::Form::kRaw || !exact_) return count * sizeof(double);
  const int level = std::bit_width(ranks) - 1;
  const double beyond = 1.0 * ranks / std::bit_floor(ranks) - 1;
  return std::ceil(count * std::lerp(element_bytes_[level], element_bytes_[level + 1], beyond));
}

Effort Costs::combine(uint64_t count, Shape operands, Shape output) const {
  const double copies = exact_ ? operands.raws * kRawOperandCost +
                                     operands.partials * kPartialOperandCost +
                                     (output.raws ? kRawOutputCost : kPartialOutputCost)
                               : (operands.raws + operands.partials + 1) * kRawOutputCost;
  return {copy_rate_.time_for(copies * count * sizeof(double)), operands.bytes + output.bytes};
}

}  // namespace lc::sim
