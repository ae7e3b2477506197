#include "workload/folder.hpp"

#include <fmt/format.h>
#include <fmt/ostream.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>

#include "base/error.hpp"
#include "workload/csv_reader.hpp"
#include "workload/generate.hpp"
#include "workload/key_file.hpp"
#include "workload/output_file.hpp"
#include "workload/trace.hpp"

namespace lc::workload {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLateHeader = "step,rank,late_us";
constexpr std::string_view kBurstsHeader = "start_us,duration_us,node,share";
constexpr std::array<std::string_view, 16> kKeys = {
    "name",       "ranks",      "ranks_per_node",  "steps",
    "compute_us", "halo_bytes", "vector_bytes",    "data",
    "seed",       "order",      "buffers",         "left_out_share",
    "no_hours",   "node_ranks", "burst_period_us", "halo_stands_for"};

// A key that may be left out, and then means `usual`.
template <typename Choice>
Choice either(const KeyFile& keys, std::string_view key, Choice usual, Choice other) {
  if (!keys.has(key) || keys.text(key) == name_of(usual)) return usual;
  if (keys.text(key) != name_of(other)) {
    keys.fail(key, fmt::format("{} or {}", name_of(usual), name_of(other)));
  }
  return other;
}

Workload read_keys(const fs::path& path) {
  const KeyFile keys(path, kKeys);
  Workload workload;
  workload.name = keys.text("name");
  read_ranks(keys, workload);
  workload.steps = keys.integer("steps", 1, kMaxSteps);
  workload.compute = keys.time("compute_us");
  workload.halo_bytes = keys.integer("halo_bytes", 0, kMaxBytes);
  workload.vector_bytes = keys.integer("vector_bytes", 0, kMaxBytes);
  if (workload.vector_bytes % sizeof(double) != 0) keys.fail("vector_bytes", "a multiple of 8");
  const auto data = data_kind_named(keys.text("data"));
  if (!data) keys.fail("data", fmt::format("one of {}", fmt::join(kDataKindNames, ", ")));
  workload.data = *data;
  workload.seed = keys.integer("seed", INT64_MIN, INT64_MAX);
  workload.order = either(keys, "order", Order::kOverlapped, Order::kBlocking);
  workload.buffers = either(keys, "buffers", Buffers::kShared, Buffers::kPrivate);
  if (keys.has("left_out_share")) workload.left_out_share = keys.number("left_out_share", 0, 1);
  if (keys.has("no_hours")) workload.no_hours = keys.text("no_hours");
  workload.sends_are_halo = keys.has("halo_stands_for");
  if (workload.sends_are_halo && keys.text("halo_stands_for") != "sends")
    keys.fail("halo_stands_for", "sends");
  workload.burst_period =
      keys.has("burst_period_us") ? keys.time("burst_period_us") : usual_burst_period(workload);
  return workload;
}

Lateness lateness_row(const CsvReader& csv, const Workload& workload) {
  return {csv.index(0, workload.steps), csv.index(1, workload.ranks),
          from_us(csv.number(2, kMaxTimeUs))};
}

bool same_step_and_rank(const Lateness& a, const Lateness& b) {
  return a.step == b.step && a.rank == b.rank;
}

// Sorting has lost the line numbers, so this reads the file again.
void blame_second_row(const fs::path& path, const Workload& workload, const Lateness& repeated) {
  bool seen = false;
  for (CsvReader csv(path, kLateHeader); csv.next();) {
    if (!same_step_and_rank(lateness_row(csv, workload), repeated)) continue;
    if (std::exchange(seen, true)) {
      csv.fail(fmt::format("a second row for rank {} in step {}", repeated.rank, repeated.step));
    }
  }
}

std::vector<Lateness> read_lateness(const fs::path& path, const Workload& workload) {
  std::vector<Lateness> rows;
  for (CsvReader csv(path, kLateHeader); csv.next();) rows.push_back(lateness_row(csv, workload));
  std::ranges::sort(rows);
  const auto repeated = std::ranges::adjacent_find(rows, same_step_and_rank);
  if (repeated != rows.end()) blame_second_row(path, workload, *repeated);
  return rows;
}

std::vector<Burst> read_bursts(const fs::path& path, const Workload& workload) {
  std::vector<Burst> rows;
  for (CsvReader csv(path, kBurstsHeader); csv.next();) {
    rows.push_back({from_us(csv.number(0, kMaxTimeUs)), from_us(csv.number(1, kMaxTimeUs)),
                    csv.index(2, workload.nodes()), csv.number(3, 1)});
  }
  std::sort(rows.begin(), rows.end());
  return rows;
}

void write_keys(std::ostream& out, const Workload& workload) {
  const auto write_text = [&](const char* key, const std::string& text) {
    out << key << " = " << toml::json_formatter(toml::value<std::string>(text)) << '\n';
  };
  write_text("name", workload.name);
  fmt::print(out, "ranks = {}\nranks_per_node = {}\nsteps = {}\ncompute_us = {}\n", workload.ranks,
             workload.ranks_per_node, workload.steps, to_us(workload.compute));
  fmt::print(out, "halo_bytes = {}\nvector_bytes = {}\ndata = \"{}\"\nseed = {}\n",
             workload.halo_bytes, workload.vector_bytes, name_of(workload.data),
             static_cast<int64_t>(workload.seed));
  if (workload.order == Order::kBlocking) out << "order = \"blocking\"\n";
  if (workload.buffers == Buffers::kPrivate) out << "buffers = \"private\"\n";
  if (workload.leaves_out_most()) fmt::print(out, "left_out_share = {}\n", workload.left_out_share);
  if (!workload.no_hours.empty()) write_text("no_hours", workload.no_hours);
  if (workload.sends_are_halo) write_text("halo_stands_for", "sends");
  if (!workload.node_ranks.empty())
    fmt::print(out, "node_ranks = [{}]\n", fmt::join(workload.node_ranks, ", "));
  if (workload.burst_period != usual_burst_period(workload))
    fmt::print(out, "burst_period_us = {}\n", to_us(workload.burst_period));
}

void write_lateness(std::ostream& out, const Workload& workload) {
  out << kLateHeader << '\n';
  for (const Lateness& row : workload.late) {
    fmt::print(out, "{},{},{}\n", row.step, row.rank, to_us(row.late));
  }
}

void write_bursts(std::ostream& out, const Workload& workload) {
  out << kBurstsHeader << '\n';
  for (const Burst& row : workload.bursts) {
    fmt::print(out, "{},{},{},{}\n", to_us(row.start), to_us(row.duration), row.node, row.share);
  }
}

}  // namespace

Workload read_workload(const fs::path& folder) {
  if (holds_trace(folder)) return read_trace(folder);
  Workload workload = read_keys(folder / "workload.toml");
  workload.late = read_lateness(folder / "late.csv", workload);
  workload.bursts = read_bursts(folder / "bursts.csv", workload);
  return workload;
}

void write_workload(const Workload& workload, const fs::path& folder) {
  if (holds_trace(folder)) {
    throw Error(LC_ERR_ARGUMENT, folder.string() + " holds a trace: choose another folder");
  }
  std::error_code reported_by_the_first_write;
  fs::create_directories(folder, reported_by_the_first_write);
  write_files({{folder / "late.csv", [&](std::ostream& out) { write_lateness(out, workload); }},
               {folder / "bursts.csv", [&](std::ostream& out) { write_bursts(out, workload); }},
               {folder / "workload.toml", [&](std::ostream& out) { write_keys(out, workload); }}});
}

}  // namespace lc::workload
