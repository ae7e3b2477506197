#include "sim/host/costs.hpp"

namespace lc::sim {

using kernel_costs::kRecordedPackingCosts;

kernel_costs::Call call_of(uint64_t count, OperandSizes operands, OperandSizes output, bool exact) {
  const double partial_bytes = operands.partial_bytes;
  return {.raws = operands.raws,
          .partials = operands.partials,
          .partial_width = operands.partials > 0 ? partial_bytes / operands.partials / count : 0,
          .out_form = output.raws > 0 ? sum::Form::kRaw : sum::Form::kPartial,
          .out_width = 1.0 * output.bytes / count,
          .exact = exact};
}

Costs::Costs(const Scenario& scenario)
    : copy_rate_(scenario.machine.host.core_copy),
      kernels_(kernel_costs::recorded_costs(scenario.workload.data)),
      exact_(scenario.exact()) {}

Effort Costs::pack(uint64_t bytes, uint64_t packed_bytes) const {
  if (packed_bytes == 0) return copy(kRecordedPackingCosts.declining_bytes);
  const double copies = packed_bytes < bytes / 256  ? kRecordedPackingCosts.pack_zeros
                        : packed_bytes < bytes / 16 ? kRecordedPackingCosts.pack_sparse
                                                    : kRecordedPackingCosts.pack;
  return {copy_rate_.time_for(copies * bytes), bytes + packed_bytes};
}

Effort Costs::unpack(uint64_t bytes, uint64_t packed_bytes) const {
  return {copy_rate_.time_for(kRecordedPackingCosts.unpack * bytes), bytes + packed_bytes};
}

Effort Costs::combine(uint64_t count, OperandSizes operands, OperandSizes output,
                      double factor) const {
  const uint64_t raw_bytes = count * sizeof(double);
  const kernel_costs::Call call = call_of(count, operands, output, exact_);
  const Duration fixed(static_cast<int64_t>(kernels_.fixed_ns(call)));
  return {fixed + time_of(factor * kernels_.copies(call), raw_bytes),
          operands.bytes + output.bytes};
}

}  // namespace lc::sim
