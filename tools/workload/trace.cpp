#include "workload/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <numeric>

#include "base/error.hpp"
#include "workload/csv_reader.hpp"
#include "workload/neighbour_grid.hpp"

namespace lc::workload {
namespace {

namespace fs = std::filesystem;

constexpr const char* kKeyFile = "trace.toml";
constexpr std::array<std::string_view, 5> kKeys = {"version", "name", "ranks", "ranks_per_node",
                                                   "node_ranks"};
// The first two have neither that key nor end marks, and the third has no rows of sends.
constexpr int kFirstNamedVersion = 3;
constexpr int kVersion = 4;
// Vectors belong to one step if the gap between them is short, in itself and beside the others.
constexpr Duration kBackToBack = std::chrono::microseconds(50);
constexpr size_t kLongGapPercentile = 90;
constexpr int kShortGapsInALongOne = 10;
// As a share of the step. It is about a half if the step is two of the program's.
constexpr double kLongestGapOfARhythm = 0.6;
// Such calls cost by their number, which a workload does not hold. A halo may be made in six.
constexpr uint64_t kSmallCallBytes = 64 * kKiB;
constexpr int kMostSmallCalls = 9;
// To all of 26 neighbours, and back.
constexpr double kMostSendsOfAHalo = 52;
constexpr double kMostShareBesideSends = 0.1;
constexpr uint64_t kMostOtherBytes = uint64_t{1} << 62;

struct TracedCall {
  enum class Kind : uint8_t { kAllreduce, kHalo, kOther };

  bool is_allreduce() const { return kind == Kind::kAllreduce; }

  Duration busy;
  Kind kind;
  Order order;
  Buffers buffers;
  uint64_t bytes;
  uint64_t sends = 0;  // Of other traffic, if it is point to point.
};

// From the name of a row, such as sends-12.
uint64_t sends_in(std::string_view name) {
  constexpr std::string_view kPrefix = "sends-";
  uint64_t sends = 0;
  if (name.starts_with(kPrefix))
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), sends);
  return sends;
}

struct RankCalls {
  std::vector<TracedCall> calls;
  bool has_ended =
      false;  // The last row is an end mark. Calls during `exit` can follow an earlier one.
};

// Rank 0's file sets `job`, which is empty in recordings of version 0.1.
RankCalls read_calls(const fs::path& folder, Rank rank, std::string& job) {
  std::string own_job;
  std::vector<TracedCall> calls;
  bool has_ended = false;
  for (CsvReader csv(folder / fmt::format("calls-{}.csv", rank), "busy_ns,call,bytes",
                     CsvReader::Source::kRecording);
       csv.next();) {
    const std::string_view name = csv.text(1);
    has_ended = name == "end";
    if (has_ended) continue;
    const Duration busy(static_cast<int64_t>(csv.number(0, kMaxTimeUs * 1000)));
    if (!calls.empty() && busy < calls.back().busy) csv.fail("busy_ns must not fall");
    if (name.starts_with("job-")) {
      own_job = name;
      continue;
    }
    using enum TracedCall::Kind;
    const uint64_t sends = sends_in(name);
    const auto kind = name == "halo" ? kHalo : name == "other" || sends > 0 ? kOther : kAllreduce;
    calls.push_back(
        {busy, kind, name.starts_with("iallreduce") ? Order::kOverlapped : Order::kBlocking,
         name.ends_with("_shared") ? Buffers::kShared : Buffers::kPrivate,
         static_cast<uint64_t>(csv.number(2, kind == kOther ? kMostOtherBytes : kMaxBytes)),
         sends});
  }
  if (rank == 0) job = own_job;
  if (own_job == job) return {std::move(calls), has_ended};
  throw Error(LC_ERR_ARGUMENT,
              fmt::format("{}: calls-{}.csv is of another job than calls-0.csv. Where machines "
                          "have files of one name, take the newest, as by `cp -pu`",
                          folder.string(), rank));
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
using Starts = std::vector<size_t>;

Starts starts_after(std::span<const Duration> gaps, Duration least_gap) {
  Starts starts = {0};
  for (size_t gap = 0; gap < gaps.size(); ++gap) {
    if (gaps[gap] >= least_gap) starts.push_back(gap + 1);
  }
  return starts;
}

// Whether there are several steps, of which over three quarters have the same several vectors.
bool makes_equal_groups(const Starts& starts) {
  std::map<size_t, size_t> steps_with;
  for (size_t step = 1; step < starts.size(); ++step) ++steps_with[starts[step] - starts[step - 1]];
  return std::ranges::any_of(steps_with, [&](const auto& entry) {
    return entry.first > 1 && entry.second > 1 && 4 * entry.second > 3 * (starts.size() - 1);
  });
}

struct Grouping {
  Starts starts;
  bool fits_longer_steps = false;
};

Grouping group_into_steps(std::span<const TracedCall* const> vectors) {
  if (vectors.size() < 2) return {};
  std::vector<Duration> gaps;
  for (size_t i = 1; i < vectors.size(); ++i)
    gaps.push_back(vectors[i]->busy - vectors[i - 1]->busy);
  std::vector<Duration> sorted = gaps;
  std::ranges::sort(sorted);
  const Duration short_gap =
      sorted[(sorted.size() - 1) * kLongGapPercentile / 100] / kShortGapsInALongOne;
  const Starts coarse = starts_after(gaps, short_gap);
  const Starts fine = starts_after(gaps, std::min(short_gap, kBackToBack));
  if (!makes_equal_groups(coarse))
    return {fine, makes_equal_groups(starts_after(gaps, kBackToBack))};
  // Noise lengthens a few of the gaps within steps.
  if (2 * (fine.size() - 1) < 3 * (coarse.size() - 1)) return {coarse};
  return {fine, true};
}

// From its first vector to the next step's, both included.
using Step = std::span<const TracedCall>;

// Whether the halo, or an allreduce of one size, comes again and again with compute in between.
bool has_shorter_rhythm(Step step) {
  std::map<uint64_t, std::vector<Duration>> times;  // The halo's are under 0.
  for (const TracedCall& call : step.first(step.size() - 1)) {
    if (call.kind != TracedCall::Kind::kOther)
      times[call.is_allreduce() ? call.bytes : 0].push_back(call.busy);
  }
  const Duration compute = step.back().busy - step.front().busy;
  return std::ranges::any_of(times, [&](const auto& entry) {
    const std::vector<Duration>& at = entry.second;
    Duration longest = compute - (at.back() - at.front());
    for (size_t i = 1; i < at.size(); ++i) longest = std::max(longest, at[i] - at[i - 1]);
    return longest < kLongestGapOfARhythm * compute;
  });
}

bool has_many_small_calls(Step step) {
  return std::ranges::count_if(step.subspan(1), [](const TracedCall& call) {
           return call.kind != TracedCall::Kind::kOther && call.bytes < kSmallCallBytes;
         }) > kMostSmallCalls;
}

bool has_only_vectors(Step step) {
  return std::ranges::all_of(step, [&](const TracedCall& call) {
    return call.is_allreduce() ? call.bytes == step.front().bytes
                               : call.kind == TracedCall::Kind::kOther;
  });
}

// A long set-up may well move most bytes, but it does not make most calls.
bool is_mostly_outside(std::span<const TracedCall> calls, Step steps) {
  const auto time_of = [](Step part) { return part.back().busy - part.front().busy; };
  const auto bytes_of = [](Step part) {
    return std::transform_reduce(part.begin() + 1, part.end(), 0.0, std::plus(),
                                 [](const TracedCall& call) { return 1.0 * call.bytes; });
  };
  const Step rest(&steps.back(), &calls.back() + 1);
  return time_of(calls) > 2 * time_of(steps) &&
         (calls.size() > 2 * steps.size() || bytes_of(rest) > bytes_of(steps));
}

std::string why_no_hours(std::span<const TracedCall> calls,
                         std::span<const TracedCall* const> vectors, const Grouping& grouping) {
  std::vector<Step> steps;
  for (size_t i = 1; i < grouping.starts.size(); ++i)
    steps.emplace_back(vectors[grouping.starts[i - 1]], vectors[grouping.starts[i]] + 1);
  const auto most_steps = [&](auto test) {
    return 2 * std::ranges::count_if(steps, test) > std::ssize(steps);
  };
  if (is_mostly_outside(calls, {&steps.front().front(), &steps.back().back() + 1}))
    return "most of the run has no main allreduce, which may belong to its set-up or output";
  if (most_steps(has_shorter_rhythm))
    return "other calls recur between two main allreduces, so a step may be many of the program's";
  if (most_steps(has_many_small_calls))
    return fmt::format("a step has over {} small calls, and only three are played",
                       kMostSmallCalls);
  if (grouping.fits_longer_steps && most_steps(has_only_vectors))
    return "the main allreduces come in equal groups, each of which may be one step or several";
  return "";
}

std::string text_of_cut(std::span<const Rank> cut_ranks) {
  const size_t others = cut_ranks.size() - 1;
  return fmt::format(
      "it is cut short, as by a crash or a full disk: the end mark is missing from calls-{}.csv{}",
      cut_ranks.front(), others > 0 ? fmt::format(" and {} more", others) : "");
}

[[noreturn]] void refuse_without_steps(const fs::path& folder, Rank rank,
                                       std::span<const Rank> cut_ranks) {
  throw Error(LC_ERR_ARGUMENT,
              fmt::format("{}: rank {} has no step: {}", folder.string(), rank,
                          cut_ranks.empty() ? "it repeated no allreduce over all ranks"
                                            : text_of_cut(cut_ranks)));
}

struct Traffic {
  void add(const Traffic& more, double factor = 1) {
    for (const auto part : {&Traffic::all_bytes, &Traffic::halo_bytes, &Traffic::left_out_bytes,
                            &Traffic::sent_bytes, &Traffic::sends})
      this->*part += factor * more.*part;
  }

  double all_bytes = 0;
  double halo_bytes = 0;
  double left_out_bytes = 0;
  double sent_bytes = 0;  // Of those that are left out.
  double sends = 0;
};

Traffic traffic_of(const TracedCall& call, uint64_t vector_bytes) {
  const auto bytes = static_cast<double>(call.bytes);
  if (call.kind == TracedCall::Kind::kHalo) return {.all_bytes = bytes, .halo_bytes = bytes};
  if (call.is_allreduce() && (call.bytes == vector_bytes || call.bytes <= sizeof(double)))
    return {bytes};
  return {.all_bytes = bytes,
          .left_out_bytes = bytes,
          .sent_bytes = call.sends > 0 ? bytes : 0,
          .sends = static_cast<double>(call.sends)};
}

struct RankSteps {
  std::vector<Duration> compute;  // By step.
  Traffic traffic;                // In all of them.
};

RankSteps cut_into_steps(std::span<const TracedCall> calls, uint64_t vector_bytes,
                         std::span<const size_t> starts) {
  RankSteps steps;
  std::optional<Duration> previous;
  Traffic traffic;
  size_t vectors = 0;
  for (const TracedCall& call : calls) {
    const bool is_vector = call.is_allreduce() && call.bytes == vector_bytes;
    if (previous) traffic.add(traffic_of(call, vector_bytes));
    if (!is_vector || !std::ranges::binary_search(starts, vectors++)) continue;
    if (previous) steps.compute.push_back(call.busy - *previous);
    previous = call.busy;
    steps.traffic = traffic;
  }
  return steps;
}

std::vector<const TracedCall*> vectors_among(std::span<const TracedCall> calls,
                                             uint64_t vector_bytes) {
  std::vector<const TracedCall*> vectors;
  for (const TracedCall& call : calls) {
    if (call.is_allreduce() && call.bytes == vector_bytes) vectors.push_back(&call);
  }
  return vectors;
}

void add_traffic(Workload& workload, std::span<const RankSteps> ranks) {
  Traffic step;  // Of all ranks.
  for (const RankSteps& rank : ranks) step.add(rank.traffic, 1.0 / rank.compute.size());
  const auto share_of = [&](double bytes) { return bytes > 0 ? bytes / step.all_bytes : 0; };
  workload.left_out_share = share_of(step.left_out_bytes);
  const double beside_sends = share_of(step.left_out_bytes - step.sent_bytes);
  workload.sends_are_halo = workload.leaves_out_most() && beside_sends < kMostShareBesideSends &&
                            step.sends <= kMostSendsOfAHalo * workload.ranks;
  if (workload.sends_are_halo) {
    step.halo_bytes += step.sent_bytes;
    workload.left_out_share = beside_sends;
  }
  const double bytes = std::round(std::min<double>(step.halo_bytes / workload.ranks, kMaxBytes));
  workload.halo_bytes = static_cast<uint64_t>(bytes) / NeighbourGrid::kDirections;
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

bool needs_end_marks(const KeyFile& keys) {
  if (keys.has("version") && keys.integer("version", kFirstNamedVersion, INT32_MAX) > kVersion)
    keys.fail("version", fmt::format("{}. A later one needs a later Latecomer", kVersion));
  return keys.has("version");
}

}  // namespace

void read_ranks(const KeyFile& keys, Workload& workload) {
  workload.ranks = keys.integer("ranks", 1, kMaxRanks);
  workload.ranks_per_node = keys.integer("ranks_per_node", 1, kMaxRanks);
  if (!keys.has("node_ranks")) return;
  std::vector<uint32_t>& counts = workload.node_ranks;
  counts.resize(keys.numbers("node_ranks", 1, kMaxRanks).size());
  for (size_t node = 0; node < counts.size(); ++node)
    counts[node] = keys.integer(fmt::format("node_ranks[{}]", node), 1, kMaxRanks);
  if (std::accumulate(counts.begin(), counts.end(), uint64_t{0}) != workload.ranks)
    keys.fail("node_ranks", "numbers that add up to ranks");
}

bool holds_trace(const fs::path& folder) { return fs::exists(folder / kKeyFile); }

Workload read_trace(const fs::path& folder) {
  const KeyFile keys(folder / kKeyFile, kKeys);
  const bool needs_marks = needs_end_marks(keys);
  Workload workload{.name = keys.text("name"), .steps = kMaxSteps};
  read_ranks(keys, workload);
  std::string job;
  const std::vector<TracedCall> first_calls = read_calls(folder, 0, job).calls;
  const uint64_t vector_bytes = find_vector_bytes(first_calls);
  const std::vector<const TracedCall*> vectors = vectors_among(first_calls, vector_bytes);
  const Grouping grouping = group_into_steps(vectors);
  const Starts& starts = grouping.starts;

  std::vector<RankSteps> ranks;
  std::vector<Rank> cut_ranks;
  for (Rank rank = 0; rank < workload.ranks; ++rank) {
    const auto [calls, has_ended] = read_calls(folder, rank, job);
    if (needs_marks && !has_ended) cut_ranks.push_back(rank);
    const auto& steps = ranks.emplace_back(cut_into_steps(calls, vector_bytes, starts));
    if (steps.compute.empty()) refuse_without_steps(folder, rank, cut_ranks);
    workload.steps = std::min<size_t>(workload.steps, steps.compute.size());
  }
  const uint64_t step_bytes = vector_bytes * std::lround(1.0 * starts.back() / (starts.size() - 1));
  // Every step of a workload sums one number anyway.
  workload.vector_bytes = step_bytes > sizeof(double) ? round_up(step_bytes, sizeof(double)) : 0;
  // Set-up and output may make a call of that size differently.
  const TracedCall& vector = *vectors[vectors.size() / 2];
  workload.order = vector.order;
  workload.buffers = vector.buffers;
  add_traffic(workload, ranks);
  workload.no_hours =
      cut_ranks.empty() ? why_no_hours(first_calls, vectors, grouping) : text_of_cut(cut_ranks);
  add_lateness(workload, ranks);
  return workload;
}

}  // namespace lc::workload
