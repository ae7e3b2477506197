#include "rig/folding_load.hpp"

#include <sched.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "rig/reference_copy.hpp"
#include "sum/reduction.hpp"
#include "workload/inputs.hpp"

namespace lc::rig {
namespace {

constexpr size_t kInputs = 4;
constexpr size_t kPieceCount = 8192;
constexpr size_t kPieces = 256;  // More than the caches hold.
constexpr size_t kDistinctPieces = 8;
constexpr auto kData = workload::DataKind::kForces;

std::vector<double> draw_input(uint32_t rank) {
  const workload::Inputs inputs(kData, /*seed=*/1);
  constexpr size_t kDrawn = kDistinctPieces * kPieceCount;
  std::vector<double> values(kPieces * kPieceCount);
  for (size_t at = 0; at < values.size(); ++at)
    values[at] = at < kDrawn ? inputs.draw(rank, at) : values[at - kDrawn];
  return values;
}

}  // namespace

FoldingLoad::FoldingLoad(std::span<const int> cores) : all_ready_(std::ssize(cores)) {
  for (const int core : cores) {
    threads_.emplace_back([this, core](const std::stop_token& stop) {
      cpu_set_t set{};
      CPU_SET(core, &set);
      ::sched_setaffinity(0, sizeof set, &set);
      fold_until(stop);
    });
  }
  all_ready_.wait();
}

double FoldingLoad::take_copy_rate() { return copied_bytes_.exchange(0) / taken_ns_.exchange(0); }

void FoldingLoad::fold_until(const std::stop_token& stop) {
  std::array<std::vector<double>, kInputs> inputs;
  for (uint32_t rank = 0; rank < kInputs; ++rank) inputs[rank] = draw_input(rank);
  const size_t stride = sum::partial_capacity_bytes({}, kPieceCount, kInputs);
  Bytes partials(kPieces * stride);
  ReferenceCopy reference;
  uint32_t folds = 0;
  all_ready_.count_down();
  // In an order that no prefetcher follows, since ranks claim pieces in turn.
  for (size_t piece = 0; !stop.stop_requested(); piece = (piece + kPieces / 2 + 1) % kPieces) {
    std::array<sum::Operand, kInputs> operands;
    std::ranges::transform(inputs, operands.begin(), [&](std::span<const double> input) {
      return sum::Operand{sum::Form::kRaw,
                          as_bytes(input.subspan(piece * kPieceCount, kPieceCount))};
    });
    LC_CHECK(sum::combine({}, kPieceCount, operands, sum::Form::kPartial,
                          std::span(partials).subspan(piece * stride, stride)));
    if (++folds % ReferenceCopy::kPassesPerCopy != 0) continue;
    const Time start = monotonic_now();
    reference.time_ticks();
    taken_ns_ += static_cast<double>((monotonic_now() - start).count());
    copied_bytes_ += ReferenceCopy::kBytes;
  }
}

}  // namespace lc::rig
