#pragma once

// What a float64 sum costs, as a linear model for the simulator. The unit is the *copy*: the time
// that memcpy takes for the call's number of doubles, out of cache. A call takes
//
//   costs.fixed_ns(call) + costs.copies(call) * (8 * count / the core's bytes a nanosecond).

#include "kernel_costs/kernel_timer.hpp"

namespace lc::kernel_costs {

// Widths are in bytes an element: see partial_bytes_per_element().
struct Call {
  size_t raws = 0;
  size_t partials = 0;
  double partial_width = 0;  // The mean over the partial operands.
  sum::Form out_form = sum::Form::kRaw;
  double out_width = 0;  // Only for a partial output.
  bool exact = true;     // If not, every operand and the output are raw, whatever their form.
};

struct CostModel {
  double raw_operand;
  double partial_operand;
  double partial_operand_byte;  // For each byte of its width.
  double raw_output;
  double partial_output;
  double partial_output_byte;
  double plain_operand;
  double plain_output;
  // From sums of one element, in cache.
  double call_ns;
  double operand_ns;

  double copies(const Call& call) const;
  double fixed_ns(const Call& call) const {
    return call_ns + operand_ns * (call.raws + call.partials);
  }
};

struct TimedCall {
  Call call;
  double copies;
};

// The costs, none negative, with the least squared relative error. Leaves the fixed costs at zero.
CostModel fit_costs(std::span<const TimedCall> observations);

struct Calibration {
  CostModel costs;
  double worst_error;  // Relative, over the shapes that were timed.
};

// Times this machine, which takes half a minute and a gigabyte of memory.
Calibration measure_costs(workload::DataKind kind);

// The costs in benchmarks/kernels/results.txt, for simulations that are the same everywhere.
CostModel recorded_costs(workload::DataKind kind);

// In copies, from the same file. A packed operand of a sum costs no more than a raw one.
struct PackingCosts {
  double pack;
  double pack_sparse;
  double pack_zeros;
  double unpack;
  size_t declining_bytes;  // Finding that a piece does not pack takes as long as copying these.
};
inline constexpr PackingCosts kRecordedPackingCosts{1.15, 0.92, 0.6, 1.1, 11 * kKiB};

}  // namespace lc::kernel_costs
