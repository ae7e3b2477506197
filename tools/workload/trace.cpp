#include "workload/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.hpp"
#include "workload/csv_reader.hpp"
#include "workload/key_file.hpp"
#include "workload/neighbour_grid.hpp"

namespace lc::workload {
namespace {

namespace fs = std::filesystem;

constexpr const char* kKeyFile = "trace.toml";
constexpr std::array<std::string_view, 3> kKeys = {"name", "ranks", "ranks_per_node"};
// Vectors with a short gap between them belong to one step.
constexpr size_t kLongGapPercentile = 90;
constexpr int kShortGapsInALongOne = 10;
constexpr uint64_t kMostOtherBytes = uint64_t{1} << 62;

struct TracedCall {
  enum class Kind : uint8_t { kAllreduce, kHalo, kOther };

  bool is_allreduce() const { return kind == Kind::kAllreduce; }

  Duration busy;
  Kind kind;
  Order order;
  Buffers buffers;
  uint64_t bytes;
};

std::vector<TracedCall> read_calls(const fs::path& folder, Rank rank) {
  std::vector<TracedCall> calls;
  for (CsvReader csv(folder / fmt::format("calls-{}.csv", rank), "busy_ns,call,bytes",
                     CsvReader::Source::kRecording);
       csv.next();) {
    const Duration busy(static_cast<int64_t>(csv.number(0, kMaxTimeUs * 1000)));
    if (!calls.empty() && busy < calls.back().busy) csv.fail("busy_ns must not fall");
    const std::string_view name = csv.text(1);
    using enum TracedCall::Kind;
    const auto kind = name == "halo" ? kHalo : name == "other" ? kOther : kAllreduce;
    calls.push_back(
        {busy, kind, name.starts_with("iallreduce") ? Order::kOverlapped : Order::kBlocking,
         name.ends_with("_shared") ? Buffers::kShared : Buffers::kPrivate,
         static_cast<uint64_t>(csv.number(2, kind == kOther ? kMostOtherBytes : kMaxBytes))});
  }
  return calls;
}

uint64_t find_vector_bytes(std::span<const TracedCall> calls) {
  std::map<uint64_t, uint64_t> times_made;
  for (const TracedCall& call : calls) {
    if (call.is_allreduce()) ++times_made[call.bytes];
  }
  std::erase_if(times_made, [](const auto& entry) { return entry.second < 2; });
  const auto traffic = [](const auto& entry) { return 1.0 * entry.first * entry.second; };
  return times_made.empty() ? 0 : std::ranges::max_element(times_made, {}, traffic)->first;
}

// Which of the vectors, counted from 0, are the first of their step.
std::vector<size_t> find_step_starts(std::span<const TracedCall> calls, uint64_t vector_bytes) {
  std::vector<Duration> gaps;
  std::optional<Duration> previous;
  for (const TracedCall& call : calls) {
    if (!call.is_allreduce() || call.bytes != vector_bytes) continue;
    if (previous) gaps.push_back(call.busy - *previous);
    previous = call.busy;
  }
  if (gaps.empty()) return {};
  std::vector<Duration> sorted = gaps;
  std::ranges::sort(sorted);
  const Duration long_gap = sorted[(sorted.size() - 1) * kLongGapPercentile / 100];
  std::vector<size_t> starts = {0};
  for (size_t gap = 0; gap < gaps.size(); ++gap) {
    if (gaps[gap] * kShortGapsInALongOne >= long_gap) starts.push_back(gap + 1);
  }
  return starts;
}

struct RankSteps {
  std::vector<Duration> compute;  // By step.
  // In all of them.
  uint64_t halo_bytes = 0;
  double all_bytes = 0;
  double left_out_bytes = 0;
};

RankSteps cut_into_steps(std::span<const TracedCall> calls, uint64_t vector_bytes,
                         std::span<const size_t> starts) {
  RankSteps steps;
  std::optional<Duration> previous;
  uint64_t halo_bytes = 0;
  double all_bytes = 0;
  double left_out_bytes = 0;
  size_t vectors = 0;
  for (const TracedCall& call : calls) {
    const bool is_halo = call.kind == TracedCall::Kind::kHalo;
    const bool is_vector = call.is_allreduce() && call.bytes == vector_bytes;
    const bool is_scalar = call.is_allreduce() && call.bytes <= sizeof(double);
    if (previous) {
      halo_bytes += is_halo ? call.bytes : 0;
      all_bytes += call.bytes;
      left_out_bytes += is_halo || is_vector || is_scalar ? 0 : call.bytes;
    }
    if (!is_vector || !std::ranges::binary_search(starts, vectors++)) continue;
    if (previous) steps.compute.push_back(call.busy - *previous);
    previous = call.busy;
    steps.halo_bytes = halo_bytes;
    steps.all_bytes = all_bytes;
    steps.left_out_bytes = left_out_bytes;
  }
  return steps;
}

// The call in the middle of the run, since set-up and output may make one of that size differently.
const TracedCall& typical_vector(std::span<const TracedCall> calls, uint64_t vector_bytes) {
  std::vector<const TracedCall*> vectors;
  for (const TracedCall& call : calls) {
    if (call.is_allreduce() && call.bytes == vector_bytes) vectors.push_back(&call);
  }
  return *vectors[vectors.size() / 2];
}

double left_out_share_of(std::span<const RankSteps> ranks) {
  double all = 0;
  double left_out = 0;
  for (const RankSteps& rank : ranks) {
    all += rank.all_bytes;
    left_out += rank.left_out_bytes;
  }
  return all > 0 ? left_out / all : 0;
}

void add_lateness(Workload& workload, std::span<const RankSteps> ranks) {
  std::vector<Duration> quickest(workload.steps, Duration::max());
  for (const RankSteps& rank : ranks) {
    std::ranges::transform(quickest, rank.compute, quickest.begin(), std::ranges::min);
  }
  const auto median = quickest.begin() + quickest.size() / 2;
  std::ranges::nth_element(quickest, median);
  workload.compute = *median;
  for (uint32_t step = 0; step < workload.steps; ++step) {
    for (Rank rank = 0; rank < ranks.size(); ++rank) {
      const Duration late = ranks[rank].compute[step] - workload.compute;
      if (late > Duration(0)) workload.late.push_back({step, rank, late});
    }
  }
}

}  // namespace

bool holds_trace(const fs::path& folder) { return fs::exists(folder / kKeyFile); }

Workload read_trace(const fs::path& folder) {
  const KeyFile keys(folder / kKeyFile, kKeys);
  Workload workload{.name = keys.text("name"), .steps = kMaxSteps};
  workload.ranks = keys.integer("ranks", 1, kMaxRanks);
  workload.ranks_per_node = keys.integer("ranks_per_node", 1, kMaxRanks);
  const std::vector<TracedCall> first_calls = read_calls(folder, 0);
  const uint64_t vector_bytes = find_vector_bytes(first_calls);
  const std::vector<size_t> starts = find_step_starts(first_calls, vector_bytes);

  std::vector<RankSteps> ranks;
  uint64_t halo_bytes_in_a_step = 0;
  for (Rank rank = 0; rank < workload.ranks; ++rank) {
    const auto& steps =
        ranks.emplace_back(cut_into_steps(read_calls(folder, rank), vector_bytes, starts));
    if (steps.compute.empty()) {
      throw Error(LC_ERR_ARGUMENT,
                  fmt::format("{}: rank {} has no step: it repeated no allreduce over all ranks",
                              folder.string(), rank));
    }
    workload.steps = std::min<size_t>(workload.steps, steps.compute.size());
    halo_bytes_in_a_step += steps.halo_bytes / steps.compute.size();
  }
  workload.halo_bytes = halo_bytes_in_a_step / workload.ranks / NeighbourGrid::kDirections;
  const uint64_t step_bytes = vector_bytes * std::lround(1.0 * starts.back() / (starts.size() - 1));
  // Every step of a workload sums one number anyway.
  workload.vector_bytes = step_bytes > sizeof(double) ? round_up(step_bytes, sizeof(double)) : 0;
  const TracedCall& vector = typical_vector(first_calls, vector_bytes);
  workload.order = vector.order;
  workload.buffers = vector.buffers;
  workload.left_out_share = left_out_share_of(ranks);
  add_lateness(workload, ranks);
  return workload;
}

}  // namespace lc::workload
