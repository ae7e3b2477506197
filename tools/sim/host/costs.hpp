#pragma once

// What copying, packing and summing cost.

#include "kernel_costs/cost_model.hpp"
#include "sim/scenario.hpp"

namespace lc::sim {

struct Effort {
  Duration core{0};
  uint64_t memory_bytes = 0;  // Read and written.
  uint64_t nearby_bytes = 0;  // Of those, the ones that are known to lie in the core's own domain.

  Effort operator+(Effort more) const {
    return {core + more.core, memory_bytes + more.memory_bytes, nearby_bytes + more.nearby_bytes};
  }
};

// The operands of a sum, or its output.
struct OperandSizes {
  uint32_t raws = 0;
  uint32_t partials = 0;
  uint64_t bytes = 0;
  uint64_t partial_bytes = 0;

  void add(sum::Form form, uint64_t more_bytes) {
    ++(form == sum::Form::kRaw ? raws : partials);
    bytes += more_bytes;
    if (form == sum::Form::kPartial) partial_bytes += more_bytes;
  }
};

kernel_costs::Call call_of(uint64_t count, OperandSizes operands, OperandSizes output, bool exact);

class Costs {
 public:
  explicit Costs(const Scenario& scenario);

  // One that takes as long as so many plain `copies`.
  Effort copy(uint64_t bytes, double copies = 1) const {
    return {time_of(copies, bytes), 2 * bytes};
  }
  Duration time_of(double copies, uint64_t bytes) const {
    return copy_rate_.time_for(copies * bytes);
  }
  // `packed_bytes` is zero if packing is tried and does not pay.
  Effort pack(uint64_t bytes, uint64_t packed_bytes) const;
  Effort unpack(uint64_t bytes, uint64_t packed_bytes) const;
  Effort combine(uint64_t count, OperandSizes operands, OperandSizes output,
                 double factor = 1) const;

 private:
  Rate copy_rate_;
  kernel_costs::CostModel kernels_;
  bool exact_;
};

}  // namespace lc::sim
