#include "bench/bench.hpp"

#include <fmt/ostream.h>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "bench/breakdown.hpp"
#include "bench/results.hpp"
#include "bench/run_record.hpp"
#include "bench/sweep.hpp"
#include "workload/folder.hpp"
#include "workload/output_file.hpp"
#include "workload/summary.hpp"

namespace lc::bench {
namespace {

using namespace workload;

// Runs `action` on every rank. If it throws anywhere, only the lowest such rank complains, and all
// learn of it: nobody is left waiting, and a large job does not print one error thousands of times.
template <typename Action>
bool succeeds_everywhere(Collectives& job, std::ostream& errors, const Action& action) {
  std::string complaint;
  try {
    action();
  } catch (const Error& error) {
    complaint = error.what();
  }
  const int64_t own_claim = complaint.empty() ? 0 : job.size() - job.rank();
  const int64_t best_claim = job.combined(own_claim, Combine::kMax);
  if (best_claim != 0 && best_claim == own_claim) errors << "latecomer: " << complaint << std::endl;
  return best_claim == 0;
}

void refuse_if(bool condition, const std::string& complaint) {
  if (condition) throw Error(LC_ERR_ARGUMENT, complaint);
}

Workload read_for(const Collectives& job, const std::string& folder) {
  Workload workload = read_workload(folder);
  refuse_if(workload.ranks != job.size(),
            fmt::format("{0}/workload.toml is for {1} ranks, but this job has {2}. Start it with "
                        "`latecomer run -n {1}`, or resize it with `latecomer workload {0} OUT "
                        "--ranks {2}`",
                        folder, workload.ranks, job.size()));
  return workload;
}

int64_t fingerprint(const Workload& workload, const BenchOptions& options) {
  uint64_t lateness = 0;
  for (const Lateness& row : workload.late)
    lateness = mix(lateness, row.step, row.rank, row.late.count());
  return static_cast<int64_t>(
      mix(workload.steps, workload.compute.count(), workload.halo_bytes, workload.vector_bytes,
          static_cast<uint64_t>(workload.data), workload.seed, lateness,
          static_cast<uint64_t>(workload.order), static_cast<uint64_t>(workload.buffers),
          options.warmup_steps, options.times_file.empty(), options.record_file.empty(),
          options.recorded_step.value_or(0), options.play.victim_pause.has_value(),
          static_cast<uint64_t>(options.play.completion), options.play.parts,
          static_cast<uint64_t>(options.play.compute())));
}

Summary summary_of(const Workload& workload, const BenchOptions& options, const Results& results,
                   std::span<const Duration> victim_calls) {
  const CheckCounts& checks = results.checks;
  Summary summary = summarise(workload, options.play, results.steps, checks.wrong);
  summary["nodes"] = results.nodes;
  summary["compute"] = name_of(options.play.compute());
  summary["inexact"] = checks.inexact;
  summary["unequal_steps"] = results.unequal_steps;
  summary["checked_share"] =
      checks.blocks_received == 0 ? 1 : double(checks.blocks_checked) / checks.blocks_received;
  if (!results.after_last_arrival.empty()) {
    const Distribution tail = distribution_of(results.after_last_arrival);
    summary["mean_after_last_arrival_us"] = tail.mean_us;
    summary["p50_after_last_arrival_us"] = tail.p50_us;
    summary["p99_after_last_arrival_us"] = tail.p99_us;
  }
  if (!victim_calls.empty()) {
    const Distribution victim = distribution_of(victim_calls);
    summary["p50_victim_us"] = victim.p50_us;
    summary["p99_victim_us"] = victim.p99_us;
  }
  summary["mean_call_us"] = to_us(results.mean_call);
  summary["mean_overrun_us"] = to_us(results.mean_overrun);
  summary["node_cpu_s"] = std::chrono::duration<double>(results.most_cpu_on_a_node).count();
  summary["node_peak_mib"] = double(results.most_memory_on_a_node_bytes) / kMiB;
  return summary;
}

// Settings that the ranks cannot apply by themselves.
void print_notes(std::ostream& errors, const Workload& workload, const Results& results) {
  if (results.nodes != workload.nodes()) {
    fmt::print(errors, "note: the workload is for {} nodes, and this job had {}\n",
               workload.nodes(), results.nodes);
  }
  if (!workload.bursts.empty()) {
    errors << "note: bursts.csv has an effect only under `scripts/shaped_lab.py --bursts`\n";
  }
}

// Better to find out before the run than after it.
void check_outputs(const Collectives& job, const Workload& workload, const BenchOptions& options) {
  refuse_if(options.recorded_step >= workload.steps,
            fmt::format("--record-step must be below {}", workload.steps));
  if (job.rank() == 0) check_output_files({options.times_file, options.record_file});
}

// Collective. `summary` is needed at rank 0 only.
bool write_outputs(Collectives& job, const Workload& workload, const BenchOptions& options,
                   const Performance& own, const Summary& summary, std::ostream& errors) {
  std::optional<record::Record> record;
  if (!options.record_file.empty()) {
    record = make_record(job, workload, own, options.recorded_step.value_or(workload.steps - 1));
    record->summary = summary;
  }
  return succeeds_everywhere(job, errors, [&] {
    if (!options.times_file.empty()) {
      const auto write = [&](std::ostream& out) { write_times(job, own, out); };
      std::ostream nowhere(nullptr);
      job.rank() == 0 ? write_file(options.times_file, write) : write(nowhere);
    }
    if (own.phases) own.phases->write(fmt::format("{}/{}.csv", options.phases_folder, job.rank()));
    if (record && job.rank() == 0) write_record(*record, options.record_file);
  });
}

// Collective: when the last rank made this call, by its own machine's clock.
double latest_wall_clock_s(Collectives& job) {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration<double>(Duration(job.combined(now.count(), Combine::kMax))).count();
}

int run_workload(Collectives& job, BenchOptions options, std::ostream& out, std::ostream& errors) {
  const double ready_unix_s = latest_wall_clock_s(job);
  Workload workload;
  const auto open_files = [&] {
    workload = read_for(job, options.folder);
    follow_recording(options.play, workload);
    check_outputs(job, workload, options);
  };
  const auto compare_workloads = [&] {
    refuse_if(!job.all_equal(fingerprint(workload, options)),
              fmt::format("{} or the options differ between ranks", options.folder));
  };
  if (!succeeds_everywhere(job, errors, open_files)) return EXIT_FAILURE;
  if (!succeeds_everywhere(job, errors, compare_workloads)) return EXIT_FAILURE;

  const Placement placement = find_placement(job);
  if (options.play.victim_pause) job.start_victim(*options.play.victim_pause);
  const Performance own = play(job, placement, workload, options);
  const std::vector<Duration> victim_calls = job.finish_victim();
  const Results results = merge(job, placement, workload, own);
  Summary summary = summary_of(workload, options, results, victim_calls);
  summary["ready_unix_s"] = ready_unix_s;
  if (!own.sheets.empty()) print_breakdown(job, own, errors);
  if (job.rank() == 0) {
    print_notes(errors, workload, results);
    print_summary(out, summary, options.play.json);
  }
  // This rank's own count does not depend on the library under test to add it up.
  const bool right = results.checks.wrong == 0 && own.checks.wrong == 0;
  return write_outputs(job, workload, options, own, summary, errors) && right ? EXIT_SUCCESS
                                                                              : EXIT_FAILURE;
}

int run_sweep(Collectives& job, const BenchOptions& options, std::ostream& out,
              std::ostream& errors) {
  const auto check_sizes = [&] {
    refuse_if(options.sweep.begin_bytes > options.sweep.end_bytes, "--begin is beyond --end");
    refuse_if(
        options.sweep.collective != "allreduce" && !job.prepare_call(options.sweep.collective, 1),
        "of a baseline or another library, only the allreduce can be timed");
  };
  if (!succeeds_everywhere(job, errors, check_sizes)) return EXIT_FAILURE;
  return sweep(job, options, out) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace

int run_bench(Collectives& job, const BenchOptions& options, std::ostream& out,
              std::ostream& errors) {
  return options.sweep.enabled ? run_sweep(job, options, out, errors)
                               : run_workload(job, options, out, errors);
}

}  // namespace lc::bench
