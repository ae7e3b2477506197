#include "workload/summary.hpp"

#include <fmt/ostream.h>

#include <algorithm>
#include <numeric>
#include <ostream>

namespace lc::workload {
namespace {

std::string text_of(std::string_view key, const Summary& value) {
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_number_float()) return value.dump();
  return fmt::format("{:.{}f}", value.get<double>(), key.ends_with("_us") ? 1 : 3);
}

}  // namespace

Distribution distribution_of(std::span<const Duration> times) {
  if (times.empty()) return {};
  std::vector<Duration> sorted(times.begin(), times.end());
  std::ranges::sort(sorted);
  const auto percentile = [&](uint64_t percent) {
    return to_us(sorted[ceil_div(percent * sorted.size(), 100) - 1]);
  };
  return {.mean_us = to_us(std::reduce(sorted.begin(), sorted.end())) / sorted.size(),
          .min_us = to_us(sorted.front()),
          .p50_us = percentile(50),
          .p99_us = percentile(99),
          .max_us = to_us(sorted.back())};
}

std::vector<Duration> step_times(Time start, std::span<const Time> step_ends) {
  std::vector<Duration> times;
  times.reserve(step_ends.size());
  for (const Time end : step_ends) times.push_back(end - std::exchange(start, end));
  return times;
}

double exposed_us(const Workload& workload, std::span<const Duration> steps) {
  Duration total{0};
  for (uint32_t step = 0; step < steps.size(); ++step) {
    total += steps[step] - workload.compute - workload.worst_lateness(step);
  }
  return steps.empty() ? 0 : to_us(total) / steps.size();
}

Summary summarise(const Workload& workload, const PlayOptions& options,
                  std::span<const Duration> steps, uint64_t wrong) {
  const Distribution times = distribution_of(steps);
  Summary summary = {{"workload", workload.name},
                     {"ranks", workload.ranks},
                     {"nodes", workload.nodes()},
                     {"steps", steps.size()},
                     {"compute_us", to_us(workload.compute)},
                     {"halo_bytes", workload.halo_bytes},
                     {"vector_bytes", workload.vector_bytes},
                     {"data", name_of(workload.data)},
                     {"schedule", schedule_name(options)},
                     {"buffers", name_of(options.buffers)},
                     {"parts", options.parts},
                     {"order", name_of(options.order)},
                     {"completion", name_of(options.completion)},
                     {"mean_step_us", times.mean_us},
                     {"p50_step_us", times.p50_us},
                     {"p99_step_us", times.p99_us},
                     {"max_step_us", times.max_us},
                     {"exposed_us", exposed_us(workload, steps)},
                     {"wrong", wrong}};
  add_limits(summary, workload);
  return summary;
}

void add_limits(Summary& summary, const Workload& workload) {
  if (workload.leaves_out_most()) summary["left_out_share"] = workload.left_out_share;
  if (!workload.no_hours.empty()) summary["no_hours"] = workload.no_hours;
  if (workload.sends_are_halo) summary["halo_stands_for"] = "sends";
}

void warn_of_limits(const Summary& summary) {
  if (summary.contains("no_hours")) {
    fmt::print(stderr, "latecomer: warning: this recording predicts no hours: {}\n",
               summary["no_hours"].get<std::string>());
  }
  if (summary.contains("halo_stands_for")) {
    fmt::print(stderr,
               "latecomer: warning: the program's own sends are most of its bytes, and are played "
               "as one halo exchange with six neighbours. The figures hold only if a rank sends to "
               "a few neighbours at any size, and if each of the program's steps has the main "
               "allreduce\n");
  }
  if (!summary.contains("left_out_share")) return;
  const double share = summary["left_out_share"];
  fmt::print(
      stderr,
      "latecomer: warning: this recording leaves out {:.2f}% of the program's bytes, such as MPI's "
      "sends and "
      "all-to-alls. Its step runs from one main allreduce to the next, which may be many of the "
      "program's steps. "
      "It shows what that allreduce costs, but predicts neither the program's step nor its run\n",
      100 * share);
}

void print_summary(std::ostream& out, const Summary& summary, bool json) {
  warn_of_limits(summary);
  if (json) {
    out << summary.dump() << std::endl;
    return;
  }
  size_t width = 0;
  for (const auto& item : summary.items()) width = std::max(width, item.key().size());
  for (const auto& item : summary.items()) {
    fmt::print(out, "{:<{}}  {}\n", item.key(), width, text_of(item.key(), item.value()));
  }
  out.flush();
}

}  // namespace lc::workload
