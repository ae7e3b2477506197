#include "bench/sweep.hpp"

#include <fmt/ostream.h>

#include <algorithm>
#include <ostream>

#include "base/clock.hpp"
#include "bench/results.hpp"
#include "workload/generate.hpp"
#include "workload/summary.hpp"

namespace lc::bench {
namespace {

using namespace std::chrono_literals;
using namespace workload;

Workload workload_of_size(uint64_t bytes, uint32_t ranks, const SweepOptions& sweep) {
  // Enough for a slow core to write its input in time, so that ranks arrive together.
  const Duration compute = 20us + Duration(bytes / 2);
  const uint32_t default_steps = std::clamp<uint64_t>(256 * kMiB / bytes, 20, 1000);
  return generate({.name = sweep.late_us > 0 ? "one-late" : "calm",
                   .ranks = ranks,
                   .steps = sweep.steps != 0 ? sweep.steps : default_steps,
                   .compute = compute,
                   .halo_bytes = 0,
                   .vector_bytes = bytes,
                   .data = *data_kind_named(sweep.data)},
                  {.late = from_us(sweep.late_us)});
}

// Without a common clock, the exposed time stands in for the time after the last arrival.
Distribution tail_of(const Workload& workload, const Results& results) {
  if (!results.after_last_arrival.empty()) return distribution_of(results.after_last_arrival);
  std::vector<Duration> exposed = results.steps;
  for (uint32_t step = 0; step < exposed.size(); ++step) {
    exposed[step] -= workload.compute + workload.worst_lateness(step);
  }
  return distribution_of(exposed);
}

// The ranks meet, the late one waits, and all make the call.
Results play_calls(Collectives& job, const Placement& placement, const Workload& workload,
                   const BenchOptions& options) {
  const auto call =
      job.prepare_call(options.sweep.collective, workload.vector_bytes / sizeof(double));
  Results results;
  int64_t in_calls_ns = 0;
  for (uint32_t turn = 0; turn < options.warmup_steps + workload.steps; ++turn) {
    call->fill(turn);
    job.barrier();
    const Time met = monotonic_now();
    const Duration late = from_us(options.sweep.late_us);
    while (turn % job.size() == job.rank() && monotonic_now() < met + late) continue;
    const Time arrival = monotonic_now();
    call->run();
    const Time end = monotonic_now();
    const auto ns = [](Time time) { return Duration(time - Time{}).count(); };
    int64_t latest[] = {ns(arrival), ns(end), (end - met - late).count()};
    job.combine(latest, Combine::kMax);
    results.checks.wrong += call->count_wrong();
    if (turn < options.warmup_steps) continue;
    in_calls_ns += (end - arrival).count();
    results.after_last_arrival.emplace_back(placement.one_machine ? latest[1] - latest[0]
                                                                  : latest[2]);
  }
  results.checks.wrong = job.combined(results.checks.wrong, Combine::kSum);
  results.mean_call =
      Duration(job.combined(in_calls_ns / workload.steps, Combine::kSum) / job.size());
  return results;
}

Summary row_of(const Workload& workload, const Results& results, bool is_allreduce) {
  const Distribution tail = tail_of(workload, results);
  const double gbyte_s = workload.vector_bytes / tail.mean_us / 1e3;
  return {{"bytes", workload.vector_bytes},
          {"mean_call_us", to_us(results.mean_call)},
          {"mean_tail_us", tail.mean_us},
          {"p50_tail_us", tail.p50_us},
          {"p99_tail_us", tail.p99_us},
          {"algbw_gbyte_s", gbyte_s},
          {"busbw_gbyte_s",
           is_allreduce ? gbyte_s * 2 * (workload.ranks - 1) / workload.ranks : gbyte_s},
          {"wrong", results.checks.wrong}};
}

void print_header(std::ostream& out, uint32_t ranks, const BenchOptions& options) {
  if (options.sweep.collective != "allreduce") {
    fmt::print(
        out, "# {} of float64: {} ranks, one rank {} us late. Both bandwidths are of one block.\n",
        options.sweep.collective, ranks, options.sweep.late_us);
  } else {
    fmt::print(out,
               "# Allreduce of float64 sums: {}, {} ranks, {} buffers, {} completion, one rank {} "
               "us late\n",
               schedule_name(options.play), ranks, name_of(options.play.buffers),
               name_of(options.play.completion), options.sweep.late_us);
  }
  out << "# Latency is a rank's time in the call. The tail, on which the bandwidths are based,\n"
         "# runs from the last arrival to the last return.\n";
  fmt::print(out, "{:<12}{:>16}{:>14}{:>14}{:>14}{:>14}{:>14}{:>8}\n", "# Size", "Avg Latency(us)",
             "Avg Tail(us)", "P50 Tail(us)", "P99 Tail(us)", "algbw(GB/s)", "busbw(GB/s)",
             "#wrong");
}

void print_row(std::ostream& out, const Summary& row) {
  const auto real = [&](const char* key) { return row[key].get<double>(); };
  fmt::print(out, "{:<12}{:>16.2f}{:>14.2f}{:>14.2f}{:>14.2f}{:>14.3f}{:>14.3f}{:>8}\n",
             row["bytes"].dump(), real("mean_call_us"), real("mean_tail_us"), real("p50_tail_us"),
             real("p99_tail_us"), real("algbw_gbyte_s"), real("busbw_gbyte_s"),
             row["wrong"].dump());
  out.flush();
}

}  // namespace

int64_t sweep(Collectives& job, const BenchOptions& options, std::ostream& out) {
  const Placement placement = find_placement(job);
  if (job.rank() == 0) print_header(out, job.size(), options);
  Summary rows = Summary::array();
  int64_t wrong = 0;
  const bool is_allreduce = options.sweep.collective == "allreduce";
  for (uint64_t bytes = round_up(options.sweep.begin_bytes, sizeof(double));
       bytes <= options.sweep.end_bytes; bytes *= options.sweep.factor) {
    const Workload workload = workload_of_size(bytes, job.size(), options.sweep);
    const Results results =
        is_allreduce ? merge(job, placement, workload, play(job, placement, workload, options))
                     : play_calls(job, placement, workload, options);
    wrong += results.checks.wrong;
    rows.push_back(row_of(workload, results, is_allreduce));
    if (job.rank() == 0) print_row(out, rows.back());
  }
  if (job.rank() == 0 && options.play.json) {
    const Summary summary = {{"schedule", schedule_name(options.play)},
                             {"completion", name_of(options.play.completion)},
                             {"compute", name_of(options.play.compute())},
                             {"collective", options.sweep.collective},
                             {"ranks", job.size()},
                             {"late_us", options.sweep.late_us},
                             {"rows", rows},
                             {"wrong", wrong}};
    print_summary(out, summary, /*json=*/true);
  }
  return wrong;
}

}  // namespace lc::bench
