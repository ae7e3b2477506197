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
std::vector<Shape> calibration_shapes() {
  std::vector<Shape> shapes;
  for (const Form form : {Form::kRaw, Form::kPartial}) {
    for (const size_t raws : {2, 8, 16}) shapes.push_back({raws, 0, 0, form});
    for (const uint64_t ranks : {7, 255}) shapes.push_back({1, 1, ranks, form});
    for (const size_t partials : {2, 8, 32}) shapes.push_back({0, partials, 8, form});
    shapes.push_back({0, 8, 256, form});
  }
  for (const size_t raws : {2, 8, 16, 32}) {
    shapes.push_back({.raws = raws, .reduction = {.exact = false}});
  }
  return shapes;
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
CostModel fit_costs(std::span<const Observation> observations) {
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
  std::vector<Observation> observations;
  for (const Shape& shape : calibration_shapes()) {
    const Timing timing = timer.time(shape, kOutOfCache);
    const Call call{shape.raws,     shape.partials,   timing.partial_operand_bytes,
                    shape.out_form, timing.out_bytes, shape.reduction.exact};
    observations.push_back({call, timing.copies()});
  }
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
  constexpr std::array<CostModel, 4> kRecorded{{
      {0.741, 0.434, 0.054, 0.699, 0.197, 0.100, 0.768, 0.219, 20.8, 4.2},
      {0.801, 0.000, 0.098, 0.585, 1.589, 0.000, 0.716, 0.401, 0.0, 30.5},
      {0.764, 0.466, 0.045, 0.854, 0.755, 0.088, 0.774, 0.274, 15.4, 4.2},
      {0.794, 0.555, 0.040, 0.281, 0.727, 0.051, 0.749, 0.308, 16.9, 2.5},
  }};
  return kRecorded.at(static_cast<size_t>(kind));
}

}  // namespace lc::kernel_costs
