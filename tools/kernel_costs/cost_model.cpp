#include "kernel_costs/cost_model.hpp"

#include <algorithm>
#include <cmath>

namespace lc::kernel_costs {
namespace {

using sum::Form;

constexpr std::array kCosts{&CostModel::raw_operand,          &CostModel::partial_operand,
                            &CostModel::partial_operand_byte, &CostModel::raw_output,
                            &CostModel::partial_output,       &CostModel::partial_output_byte,
                            &CostModel::plain_operand,        &CostModel::plain_output};

// The calls that the protocol makes most.
std::vector<CallShape> calibration_shapes(workload::DataKind kind) {
  std::vector<CallShape> shapes;
  for (const Form form : {Form::kRaw, Form::kPartial}) {
    for (const size_t raws : {2, 8, 16}) shapes.push_back({raws, 0, 0, form});
    for (const uint64_t ranks : {7, 255}) shapes.push_back({1, 1, ranks, form});
    for (const size_t partials : {2, 8, 32}) shapes.push_back({0, partials, 8, form});
    shapes.push_back({0, 8, 256, form});
  }
  // These two kinds make partials of a second width.
  if (kind == workload::DataKind::kWide || kind == workload::DataKind::kOwned) {
    for (CallShape shape : std::vector(shapes)) {
      shape.reduction.truncation = sum::Truncation::kWanted;
      shape.zeros = kind == workload::DataKind::kOwned;
      // So few wide inputs leave most results in doubt, which ends the call early.
      const uint64_t ranks = shape.raws + shape.partials * shape.ranks_per_partial;
      if (shape.zeros || shape.out_form == Form::kPartial || ranks >= 64) shapes.push_back(shape);
    }
  }
  for (const size_t raws : {2, 8, 16, 32}) {
    shapes.push_back({.raws = raws, .reduction = {.exact = false}});
  }
  return shapes;
}

// The median of several passes over all shapes, since a shared machine's load changes meanwhile.
std::vector<TimedCall> observe(KernelTimer& timer, const std::vector<CallShape>& shapes) {
  constexpr size_t kPasses = 5;
  std::vector<std::array<Timing, kPasses>> timings(shapes.size());
  for (size_t pass = 0; pass < kPasses; ++pass) {
    for (size_t i = 0; i < shapes.size(); ++i)
      timings[i][pass] = timer.time(shapes[i], kOutOfCache);
  }
  std::vector<TimedCall> observations;
  for (size_t i = 0; i < shapes.size(); ++i) {
    std::ranges::sort(timings[i], {}, &Timing::copies);
    const CallShape& shape = shapes[i];
    const Timing& timing = timings[i][kPasses / 2];
    const Call call{shape.raws,     shape.partials,   timing.partial_operand_bytes,
                    shape.out_form, timing.out_bytes, shape.reduction.exact};
    observations.push_back({call, timing.copies()});
  }
  return observations;
}

void measure_fixed_costs(KernelTimer& timer, CostModel& costs) {
  constexpr Regime kOneElement{1, 16 * kKiB};
  const double two_ns = timer.time({2}, kOneElement).call_ns;
  const double sixteen_ns = timer.time({16}, kOneElement).call_ns;
  costs.operand_ns = std::max(0.0, (sixteen_ns - two_ns) / 14);
  costs.call_ns = std::max(0.0, two_ns - 2 * costs.operand_ns);
}

}  // namespace

double CostModel::copies(const Call& call) const {
  if (!call.exact) return (call.raws + call.partials) * plain_operand + plain_output;
  const double output = call.out_form == Form::kRaw
                            ? raw_output
                            : partial_output + call.out_width * partial_output_byte;
  return call.raws * raw_operand +
         call.partials * (partial_operand + call.partial_width * partial_operand_byte) + output;
}

// Coordinate descent: sets each cost in turn to what is best given the others, until none moves.
CostModel fit_costs(std::span<const TimedCall> observations) {
  constexpr int kSweeps = 20'000;
  CostModel model{};
  for (int sweep = 0; sweep < kSweeps; ++sweep) {
    for (const auto cost : kCosts) {
      CostModel unit{};
      unit.*cost = 1;
      double pull = 0;
      double stiffness = 0;
      for (const auto& [call, copies] : observations) {
        const double slope = unit.copies(call) / copies;
        pull += slope * (1 - model.copies(call) / copies);
        stiffness += slope * slope;
      }
      if (stiffness > 0) model.*cost = std::max(0.0, model.*cost + pull / stiffness);
    }
  }
  return model;
}

Calibration measure_costs(workload::DataKind kind) {
  KernelTimer timer(kind);
  const std::vector<TimedCall> observations = observe(timer, calibration_shapes(kind));
  Calibration calibration{fit_costs(observations), 0};
  for (const auto& [call, copies] : observations) {
    const double error = std::abs(calibration.costs.copies(call) / copies - 1);
    calibration.worst_error = std::max(calibration.worst_error, error);
  }
  measure_fixed_costs(timer, calibration.costs);
  return calibration;
}

CostModel recorded_costs(workload::DataKind kind) {
  // In the order of DataKind.
  constexpr std::array<CostModel, 5> kRecorded{{
      {0.661, 0.000, 0.096, 0.709, 0.237, 0.067, 0.661, 0.334, 22.3, 5.7},
      {0.748, 0.789, 0.056, 0.660, 0.000, 0.074, 0.661, 0.334, 0.0, 35.1},
      {0.669, 0.306, 0.062, 0.669, 0.865, 0.000, 0.709, 0.178, 18.4, 2.9},
      {0.641, 0.652, 0.023, 0.816, 1.340, 0.000, 0.661, 0.334, 17.2, 4.8},
      {0.585, 0.008, 0.111, 0.941, 0.191, 0.080, 0.661, 0.334, 15.6, 2.8},
  }};
  return kRecorded.at(static_cast<size_t>(kind));
}

}  // namespace lc::kernel_costs
