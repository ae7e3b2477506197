#pragma once

// What copying and summing cost, and how large a partial sum is.

#include "kernel_costs/cost_model.hpp"
#include "sim/scenario.hpp"

namespace lc::sim {

struct Effort {
  Duration core{0};
  uint64_t memory_bytes = 0;  // Read and written.
};

// The operands of a sum, or its output.
struct Shape {
  uint32_t raws = 0;
  uint32_t partials = 0;
  uint64_t bytes = 0;

  void add(sum::Form form, uint64_t more_bytes) {
    ++(form == sum::Form::kRaw ? raws : partials);
    bytes += more_bytes;
  }
};

class Costs {
 public:
  // Runs the real codec on the workload's data.
  explicit Costs(const Scenario& scenario);

  // Of `count` elements that stand for `ranks` inputs.
  uint64_t bytes_of(sum::Form form, uint64_t count, uint32_t ranks) const;

  Effort copy(uint64_t bytes) const { return {copy_rate_.time_for(bytes), 2 * bytes}; }
  // What is left of doubles once they are packed, unless the library would not pack these data.
  std::optional<double> packed_share() const { return packed_share_; }
  // Or unpacking.
  Effort packing(uint64_t bytes) const;
  Effort combine(uint64_t count, Shape operands, Shape output) const;

 private:
  Rate copy_rate_;
  kernel_costs::CostModel kernels_;
  bool exact_;
  std::optional<double> packed_share_;
  std::vector<double> element_bytes_;  // In a partial of 1, 2, 4, 8... inputs.
};

}  // namespace lc::sim
