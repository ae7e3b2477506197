#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>
#include <optional>

#include "cli/commands.hpp"
#include "cli/option_types.hpp"
#include "workload/folder.hpp"
#include "workload/generate.hpp"
#include "workload/summary.hpp"
#include "workload/text_file.hpp"
#include "workload/trace.hpp"

namespace lc::cli {
namespace {

using namespace workload;

constexpr const char* kPublicOnly = "Public workloads only";

// What is not given stays as in the public workload, or in the recording.
struct WorkloadOptions {
  std::string source;
  std::string out;
  std::optional<uint32_t> ranks, ranks_per_node, steps;
  std::optional<uint64_t> halo_bytes, vector_bytes, seed;
  std::optional<Duration> compute;
  std::string data;
  double time_scale = 1;
  Disturbance disturbance;
  // --aligned: keeps a large job from meeting a recording's worst moments in every step, which made
  // a modelled step of `droplet` 43 ms where its median is 8. No gain was measured. Off because it
  // errs too, putting a late rank in most nodes. Turn it on if the program's slow steps come on all
  // ranks at once. See journal/traces.md.
  bool aligned = false;
};

Workload reshape(const Workload& base, const WorkloadOptions& options) {
  const bool same_nodes =
      options.ranks.value_or(base.ranks) == base.ranks && !options.ranks_per_node;
  return {.name = base.name,
          .ranks = options.ranks.value_or(base.ranks),
          .ranks_per_node = options.ranks_per_node.value_or(base.ranks_per_node),
          .steps = options.steps.value_or(base.steps),
          .compute = options.compute.value_or(base.compute),
          .halo_bytes = options.halo_bytes.value_or(base.halo_bytes),
          .vector_bytes = options.vector_bytes.value_or(base.vector_bytes),
          .data = data_kind_named(options.data).value_or(base.data),
          .seed = options.seed.value_or(base.seed),
          .order = base.order,
          .buffers = base.buffers,
          .left_out_share = base.left_out_share,
          .node_ranks = same_nodes ? base.node_ranks : std::vector<uint32_t>(),
          .no_hours = base.no_hours,
          .sends_are_halo = base.sends_are_halo};
}

// A public name wins only over a folder that is OUT, or an earlier output of that name.
bool names_a_folder(const WorkloadOptions& options) {
  const std::string& source = options.source;
  if (std::ranges::count(public_workload_names(), source) == 0)
    return std::filesystem::is_directory(source);
  if (std::error_code ignored; std::filesystem::equivalent(source, options.out, ignored))
    return false;
  return holds_trace(source) || (std::filesystem::exists(source + "/workload.toml") &&
                                 read_workload(source).name != source);
}

Workload make(const CLI::App& command, const WorkloadOptions& options) {
  if (!names_a_folder(options))
    return generate(reshape({.name = options.source}, options), options.disturbance);
  for (const CLI::Option* option : command.get_options()) {
    if (*option && option->get_group() == kPublicOnly)
      throw CLI::ValidationError(option->get_name(), "is for public workloads, not for a folder");
  }
  const Workload recording = read_workload(options.source);
  return replay(recording, reshape(recording, options),
                options.aligned ? Phase::kAligned : Phase::kStaggered);
}

void run(const CLI::App& command, const WorkloadOptions& options) {
  if (options.vector_bytes.value_or(0) % sizeof(double) != 0) {
    throw CLI::ValidationError("--vector-bytes", "must be a multiple of 8");
  }
  Workload workload = make(command, options);
  stretch(workload, options.time_scale);
  if (was_read(std::filesystem::path(options.out) / "workload.toml")) {
    throw CLI::ValidationError("OUT", "is also the input: choose another folder");
  }
  write_workload(workload, options.out);
  fmt::print("{}: {} ranks on {} nodes, {} steps, {} late arrivals, {} bursts\n", options.out,
             workload.ranks, workload.nodes(), workload.steps, workload.late.size(),
             workload.bursts.size());
  Summary limits;
  add_limits(limits, workload);
  warn_of_limits(limits);
}

void add_shape_options(CLI::App& command, WorkloadOptions& options) {
  const auto count = CLI::Range(1U, kMaxRanks).description("");
  command.add_option("--ranks", options.ranks, "[8192]")->check(count);
  command.add_option("--ranks-per-node", options.ranks_per_node, "[8]")->check(count);
  command.add_option("--steps", options.steps, "[200]")->check(count);
  add_time(command, "--compute-us", options.compute, "Of a rank that is on time [700]");
  add_size(command, "--halo-bytes", options.halo_bytes, "To each of six neighbours [16K]");
  add_size(command, "--vector-bytes", options.vector_bytes, "[4M]");
  command.add_option("--data", options.data, "[forces]")
      ->check(
          CLI::IsMember(std::vector<std::string>(kDataKindNames.begin(), kDataKindNames.end())));
  command.add_option("--seed", options.seed, "[1]");
  command.add_option("--time-scale", options.time_scale, "Stretches every time, for slow networks")
      ->check(CLI::PositiveNumber);
}

void add_disturbance_options(CLI::App& command, Disturbance& disturbance) {
  add_time(command, "--late-us", disturbance.late, "The most that a rank is late by [400]")
      ->group(kPublicOnly);
  add_time(command, "--burst-us", disturbance.burst, "How long a burst lasts [200]")
      ->check(CLI::PositiveNumber)
      ->group(kPublicOnly);
  add_time(command, "--burst-gap-us", disturbance.burst_gap, "The mean gap on each link [20000]")
      ->group(kPublicOnly);
  command.add_option("--burst-share", disturbance.burst_share, "Of the link [0.6]")
      ->check(CLI::Range(0.0, 1.0))
      ->group(kPublicOnly);
}

}  // namespace

void add_workload_command(CLI::App& app) {
  auto options = std::make_shared<WorkloadOptions>();
  CLI::App& command = *app.add_subcommand("workload", "Write a workload for bench or sim");
  command
      .add_option("NAME", options->source,
                  fmt::format("{}; or a recorded workload's folder, to replay it at another size",
                              fmt::join(public_workload_names(), ", ")))
      ->required();
  command.add_option("OUT", options->out, "The folder to write")->required();
  add_shape_options(command, *options);
  add_disturbance_options(command, options->disturbance);
  command.add_flag("--aligned", options->aligned, "All copies of the recording play the same step")
      ->group("Recordings only");
  command.callback([&command, options] { run(command, *options); });
}

}  // namespace lc::cli
