#include "bench/results.hpp"

#include <fmt/ostream.h>

#include <algorithm>
#include <ostream>

#include "base/check.hpp"
#include "workload/summary.hpp"

namespace lc::bench {
namespace {

using workload::to_us;
using workload::Workload;

// Bounds the memory that merging takes, however long the run and however large the job.
constexpr size_t kWordsAtOnce = 1 << 16;

// For each step, the largest `word(step)` of any rank.
template <typename Word>
std::vector<int64_t> largest(Collectives& job, size_t steps, const Word& word) {
  std::vector<int64_t> words(steps);
  for (size_t step = 0; step < steps; ++step) words[step] = word(step);
  for (size_t first = 0; first < steps; first += kWordsAtOnce) {
    job.combine({&words[first], std::min(kWordsAtOnce, steps - first)}, Combine::kMax);
  }
  return words;
}

std::vector<Time> latest(Collectives& job, std::span<const Time> times) {
  const auto counts = largest(job, times.size(), [&](size_t step) { return times[step].count(); });
  return std::vector<Time>(counts.begin(), counts.end());
}

// Hashes are equal if the largest is also the smallest. A rank that has none abstains.
template <typename Hash>
void mark_unequal(Collectives& job, const Hash& hash_of, std::vector<bool>& unequal) {
  const auto extreme = [&](uint64_t flip) {
    return largest(job, unequal.size(), [&](size_t step) {
      const std::optional<uint64_t> hash = hash_of(step);
      return hash ? static_cast<int64_t>(*hash ^ flip) : INT64_MIN;
    });
  };
  const auto highest = extreme(0);
  const auto lowest_flipped = extreme(~uint64_t{0});
  for (size_t step = 0; step < unequal.size(); ++step) {
    if (highest[step] > ~lowest_flipped[step]) unequal[step] = true;
  }
}

int64_t count_unequal_steps(Collectives& job, std::span<const StepHashes> hashes) {
  std::vector<bool> unequal(hashes.size());
  mark_unequal(
      job, [&](size_t step) { return hashes[step].common; }, unequal);
  mark_unequal(
      job, [&](size_t step) { return hashes[step].whole; }, unequal);
  return std::count(unequal.begin(), unequal.end(), true);
}

void merge_times(Collectives& job, const Placement& placement, const Performance& own,
                 Results& results) {
  const std::vector<Time> ends = latest(job, own.ends);
  results.steps = workload::step_times(latest(job, {&own.start, 1})[0], ends);
  if (!placement.one_machine) return;
  results.after_last_arrival = latest(job, own.arrivals);
  std::ranges::transform(ends, results.after_last_arrival, results.after_last_arrival.begin(),
                         std::minus<>());
}

void merge_means(Collectives& job, const Workload& workload, const Performance& own,
                 Results& results) {
  LC_CHECK(workload.steps > 0);
  Duration calls{0};
  Duration overruns{0};
  for (uint32_t step = 0; step < workload.steps; ++step) {
    const Time start = step == 0 ? own.start : own.ends[step - 1];
    calls += own.ends[step] - own.arrivals[step];
    overruns += own.arrivals[step] - start - workload.compute - workload.lateness(step, job.rank());
  }
  const auto mean = [&](Duration total) {
    return Duration(job.combined(total.count() / workload.steps, Combine::kSum) / job.size());
  };
  results.mean_call = mean(calls);
  results.mean_overrun = mean(overruns);
}

CheckCounts merge_check_counts(Collectives& job, const CheckCounts& own) {
  int64_t counts[] = {own.wrong, own.inexact, own.blocks_checked, own.blocks_received};
  job.combine(counts, Combine::kSum);
  return {counts[0], counts[1], counts[2], counts[3]};
}

void merge_usage(Collectives& job, const Performance& own, Results& results) {
  const auto sum_by_node = [&](int64_t amount) {
    std::vector<int64_t> totals(job.size());
    totals[job.node()] = amount;
    job.combine(totals, Combine::kSum);
    return totals;
  };
  results.nodes = job.size() - std::ranges::count(sum_by_node(1), 0);
  results.most_cpu_on_a_node = Duration(std::ranges::max(sum_by_node(own.cpu.count())));
  results.most_memory_on_a_node_bytes = std::ranges::max(sum_by_node(own.peak_memory_bytes));
}

}  // namespace

Results merge(Collectives& job, const Placement& placement, const Workload& workload,
              const Performance& own) {
  Results results;
  merge_times(job, placement, own, results);
  merge_means(job, workload, own, results);
  results.checks = merge_check_counts(job, own.checks);
  results.unequal_steps = count_unequal_steps(job, own.hashes);
  merge_usage(job, own, results);
  return results;
}

void gather_steps(Collectives& job, const Performance& own, Time start, const StepVisitor& visit) {
  const size_t ranks = job.size();
  const size_t steps_at_once = ceil_div(kWordsAtOnce, ranks);
  for (size_t first = 0; first < own.ends.size(); first += steps_at_once) {
    const size_t steps = std::min(steps_at_once, own.ends.size() - first);
    const auto gather = [&](std::span<const Time> times) {
      std::vector<int64_t> rows(steps * ranks);
      for (size_t step = 0; step < steps; ++step) {
        rows[step * ranks + job.rank()] = (times[first + step] - start).count();
      }
      job.combine(rows, Combine::kSum);
      return std::vector<Time>(rows.begin(), rows.end());
    };
    const auto arrivals = gather(own.arrivals);
    const auto ends = gather(own.ends);
    if (job.rank() != 0) continue;
    for (size_t row = 0; row < ends.size(); row += ranks) {
      visit({&arrivals[row], ranks}, {&ends[row], ranks});
    }
  }
}

void write_times(Collectives& job, const Performance& own, std::ostream& out) {
  const Time start(-job.combined(-own.start.count(), Combine::kMax));
  if (job.rank() == 0) out << "step,rank,arrival_us,end_us\n";
  size_t step = 0;
  gather_steps(job, own, start, [&](std::span<const Time> arrivals, std::span<const Time> ends) {
    for (Rank rank = 0; rank < ends.size(); ++rank) {
      fmt::print(out, "{},{},{},{}\n", step, rank, to_us(arrivals[rank]), to_us(ends[rank]));
    }
    ++step;
  });
}

}  // namespace lc::bench
