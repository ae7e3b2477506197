#pragma once

// Times sum::combine(), packing and streaming on a workload's kind of data, side by side with
// memcpy.

#include <vector>

#include "sum/reduction.hpp"
#include "workload/workload.hpp"

namespace lc::kernel_costs {

enum class Task : uint8_t { kCombine, kPack, kUnpack, kStream };

// The operands and the output of a call.
struct CallShape {
  size_t raws = 0;
  size_t partials = 0;
  uint64_t ranks_per_partial = 8;
  sum::Form out_form = sum::Form::kRaw;
  sum::Reduction reduction;
  bool packed_raws = false;
  bool zeros = false;  // In place of the data.
  Task task = Task::kCombine;
};

inline constexpr CallShape kPacking{.raws = 1, .task = Task::kPack};
inline constexpr CallShape kUnpacking{.raws = 1, .packed_raws = true, .task = Task::kUnpack};
inline constexpr CallShape kStreaming{.raws = 1, .task = Task::kStream};

// The calls go round `footprint_bytes` of buffers in pieces of `piece_count` elements.
struct Regime {
  size_t piece_count;
  size_t footprint_bytes;
};
inline constexpr Regime kOutOfCache{8192, 384 * kMiB};
inline constexpr Regime kInCache{2048, 512 * kKiB};

// Times are the lower quartile of many short rounds, in which the two take turns.
struct Timing {
  double call_ns;
  double memcpy_ns;              // For a raw piece.
  double partial_operand_bytes;  // For each element of one operand.
  double out_bytes;              // For each element.

  double copies() const { return call_ns / memcpy_ns; }
};

class KernelTimer {
 public:
  explicit KernelTimer(workload::DataKind kind);

  Timing time(const CallShape& shape, Regime regime);

 private:
  struct Stream;

  Bytes raw_piece(const CallShape& shape, size_t count);
  Bytes operand_piece(const CallShape& shape, sum::Form form, size_t count);
  std::vector<Stream> lay_out(const CallShape& shape, Regime regime);

  // Drawing values is slow, so a pair of ranks takes a window on what ranks 0 and 1 drew.
  std::array<std::vector<double>, 2> drawn_;
  uint64_t next_rank_ = 0;
  Bytes memory_;
  Bytes copy_memory_;
};

// The bytes an element of a partial that stands for `ranks` ranks, from the real encoder on a
// sample of fresh values. Takes a second for 8,192 ranks.
double partial_bytes_per_element(workload::DataKind kind, uint64_t ranks,
                                 lc_type type = LC_FLOAT64);

}  // namespace lc::kernel_costs
