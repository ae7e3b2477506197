#include "sim/results/summary.hpp"

#include <fmt/format.h>

namespace lc::sim {
namespace {

using workload::Summary;
using workload::to_us;

constexpr double kStepsOfARun = 2.4e6;
constexpr double kUsPerHour = 3.6e9;

template <typename Measure>
double mean_us(const Outcome& outcome, Measure measure) {
  Duration total{0};
  for (const StepOutcome& step : outcome.steps) total += measure(step);
  return to_us(total) / outcome.steps.size();
}

void add_floors(Summary& summary, const Outcome& outcome) {
  const double step_us = summary["mean_step_us"];
  const double unavoidable_us = step_us - summary["exposed_us"].get<double>();
  const double floor_us = unavoidable_us + mean_us(outcome, std::mem_fn(&StepOutcome::floor));
  summary["floor_step_us"] = floor_us;
  summary["floor_in_bursts_us"] =
      unavoidable_us + mean_us(outcome, std::mem_fn(&StepOutcome::burst_floor));
  if (summary.contains("left_out_share") || summary.contains("no_hours"))
    return;  // Nobody knows how many of these steps a run has.
  summary["run_hours"] = step_us * kStepsOfARun / kUsPerHour;
  summary["floor_hours"] = floor_us * kStepsOfARun / kUsPerHour;
}

// The parts add up to exposed_us.
void add_breakdown(Summary& summary, const Outcome& outcome) {
  const double after_us =
      mean_us(outcome, [](const StepOutcome& step) { return step.end - step.last_arrival; });
  summary["after_last_arrival_us"] = after_us;
  summary["exposed_arrival_us"] = summary["exposed_us"].get<double>() - after_us;
  for (size_t stage = 0; stage < kStageNames.size(); ++stage) {
    summary[fmt::format("exposed_{}_us", kStageNames[stage])] =
        mean_us(outcome, [&](const StepOutcome& step) { return step.path[stage]; });
  }
}

void add_load(Summary& summary, const Scenario& scenario, const Outcome& outcome) {
  const double node_steps = 1.0 * scenario.nodes() * outcome.steps.size();
  summary["node_messages"] = outcome.load.messages / node_steps;
  summary["node_frames"] = outcome.load.frames / node_steps;
  summary["node_offers"] = outcome.load.offers / node_steps;
  summary["node_grants_and_acknowledgements"] =
      outcome.load.grants_and_acknowledgements / node_steps;
  summary["node_link_us"] =
      to_us(scenario.machine.fabric.link.time_for(outcome.load.wire_bytes / node_steps));
  for (const Stage stage :
       {Stage::kCopy, Stage::kFold, Stage::kSum, Stage::kMessageCpu, Stage::kControl}) {
    summary[fmt::format("node_{}_us", name_of(stage))] =
        to_us(outcome.load.core_time[static_cast<size_t>(stage)]) / node_steps;
  }
  summary["node_pauses"] = outcome.load.pauses / node_steps;
  summary["node_losses"] = outcome.load.losses / node_steps;
  summary["p99_bulk_queue_us"] = to_us(outcome.load.bulk_queue.percentile(99));
  summary["p99_control_queue_us"] = to_us(outcome.load.control_queue.percentile(99));
  if (!scenario.play.victim_pause) return;
  summary["p50_victim_us"] = to_us(outcome.load.victim_calls.percentile(50));
  summary["p99_victim_us"] = to_us(outcome.load.victim_calls.percentile(99));
}

// Such a rank learns of an error when it resumes, and has no deadline.
bool was_paused(const Scenario& scenario, Rank rank) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return fault.kind == Fault::Kind::kPause && fault.covers(rank);
  });
}

void add_failures(Summary& summary, const Scenario& scenario, const Outcome& outcome) {
  summary["failed_ranks"] = outcome.failures.size();
  if (outcome.failures.empty()) return;
  const Time start = std::ranges::min(scenario.faults, {}, &Fault::start).start;
  const Failure* first = &outcome.failures.front();
  Time last = start;
  for (const Failure& failure : outcome.failures) {
    if (std::pair(!failure.outcome.agreed, failure.at) <
        std::pair(!first->outcome.agreed, first->at)) {
      first = &failure;
    }
    if (!was_paused(scenario, failure.rank)) last = std::max(last, failure.at);
  }
  summary["in_doubt_ranks"] = std::ranges::count(outcome.failures, true, &Failure::in_doubt);
  summary["first_error_us"] =
      to_us(std::ranges::min(outcome.failures, {}, &Failure::at).at - start);
  summary["last_error_us"] = to_us(last - start);
  summary["blamed"] = first->outcome.complaint.blamed;
  summary["error"] = first->outcome.complaint.detail;
}

}  // namespace

Summary summarise(const Scenario& scenario, const Outcome& outcome) {
  std::vector<Time> ends;
  ends.reserve(outcome.steps.size());
  for (const StepOutcome& step : outcome.steps) ends.push_back(step.end);
  Summary summary = workload::summarise(scenario.workload, scenario.play,
                                        workload::step_times(Time(0), ends), outcome.wrong);
  if (scenario.is_mpi) summary["schedule"] = "mpi";
  summary["modelled"] = true;
  summary["inexact"] = outcome.inexact;
  summary["digest"] = fmt::format("{:016x}", outcome.digest);
  if (!scenario.faults.empty()) add_failures(summary, scenario, outcome);
  if (ends.empty()) return summary;
  summary["plan_piece_bytes"] = outcome.plan.piece_elements * sizeof(double);
  summary["plan_row_nodes"] = outcome.plan.row_nodes;
  add_floors(summary, outcome);
  add_breakdown(summary, outcome);
  add_load(summary, scenario, outcome);
  for (size_t i = 0; i < outcome.uses.size(); ++i)
    summary[fmt::format("uses_{}", protocol::kMechanismNames[i])] = outcome.uses[i];
  summary["events"] = outcome.events;
  return summary;
}

}  // namespace lc::sim
