#include "sim/costs.hpp"

#include <bit>
#include <cmath>

#include "sum/packing.hpp"
#include "workload/inputs.hpp"

namespace lc::sim {
namespace {

// Two of the codec's blocks for each partial, and many partials of the small sizes that make most
// of the traffic. Beyond the most ranks, widths grow steadily and are extrapolated.
constexpr size_t kMeasuredElements = 512;
constexpr uint32_t kFewestMeasuredRanks = 256;
constexpr uint32_t kMostMeasuredRanks = 2048;
constexpr size_t kDoublingsOfTrend = 4;
constexpr size_t kPackedElements = 4096;
// Measured: 0.15 ns a byte, either way, on a core that copies 18 bytes a nanosecond.
constexpr double kCopiesToPack = 2.7;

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
  const uint32_t ranks =
      std::clamp(std::bit_ceil(workload.ranks), kFewestMeasuredRanks, kMostMeasuredRanks);
  std::vector<double> bytes(std::bit_width(ranks));
  measure(workload::Inputs(workload), 0, ranks, bytes);
  for (size_t level = 0; level < bytes.size(); ++level) {
    bytes[level] /= kMeasuredElements * (ranks >> level);
  }
  const double trend = (bytes.back() - bytes.rbegin()[kDoublingsOfTrend]) / kDoublingsOfTrend;
  while (bytes.size() <= std::bit_width(workload.ranks)) {
    bytes.push_back(bytes.back() + std::max(0.0, trend));
  }
  return bytes;
}

std::optional<double> measure_packed_share(const workload::Workload& workload) {
  const workload::Inputs inputs(workload);
  std::vector<double> doubles(kPackedElements);
  for (size_t i = 0; i < doubles.size(); ++i) doubles[i] = inputs.draw(0, i);
  Bytes packed(doubles.size() * sizeof(double));
  const std::optional<size_t> bytes = sum::pack(std::as_bytes(std::span(doubles)), packed);
  return bytes ? std::optional(1.0 * *bytes / packed.size()) : std::nullopt;
}

}  // namespace

Costs::Costs(const Scenario& scenario)
    : copy_rate_(scenario.machine.host.core_copy),
      kernels_(kernel_costs::recorded_costs(scenario.workload.data)),
      exact_(scenario.exact()),
      packed_share_(measure_packed_share(scenario.workload)) {
  if (exact_) element_bytes_ = measure_element_bytes(scenario.workload);
}

uint64_t Costs::bytes_of(sum::Form form, uint64_t count, uint32_t ranks) const {
  if (form == sum::Form::kRaw || !exact_) return count * sizeof(double);
  const int level = std::bit_width(ranks) - 1;
  const double beyond = 1.0 * ranks / std::bit_floor(ranks) - 1;
  return std::ceil(count * std::lerp(element_bytes_[level], element_bytes_[level + 1], beyond));
}

Effort Costs::packing(uint64_t bytes) const {
  return {copy_rate_.time_for(kCopiesToPack * bytes), 2 * bytes};
}

Effort Costs::combine(uint64_t count, Shape operands, Shape output) const {
  const uint64_t raw_bytes = count * sizeof(double);
  const double partial_bytes = operands.bytes - operands.raws * raw_bytes;
  const kernel_costs::Call call{
      .raws = operands.raws,
      .partials = operands.partials,
      .partial_width = operands.partials > 0 ? partial_bytes / operands.partials / count : 0,
      .out_form = output.raws > 0 ? sum::Form::kRaw : sum::Form::kPartial,
      .out_width = 1.0 * output.bytes / count,
      .exact = exact_};
  const Duration fixed(static_cast<int64_t>(kernels_.fixed_ns(call)));
  return {fixed + copy_rate_.time_for(kernels_.copies(call) * raw_bytes),
          operands.bytes + output.bytes};
}

}  // namespace lc::sim
