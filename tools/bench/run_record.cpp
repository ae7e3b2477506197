#include "bench/run_record.hpp"

#include <cstring>
#include <numeric>

#include "bench/path_events.hpp"
#include "bench/results.hpp"

namespace lc::bench {
namespace {

std::vector<int64_t> of_every_rank(Collectives& job, int64_t own) {
  std::vector<int64_t> all(job.size());
  all[job.rank()] = own;
  job.combine(all, Combine::kSum);
  return all;
}

// Every rank's events, at rank 0. They pass through a window, so that no other rank holds them all.
std::vector<PathEvent> gather(Collectives& job, std::span<const PathEvent> own) {
  static_assert(std::has_unique_object_representations_v<PathEvent> &&
                sizeof(PathEvent) % sizeof(int64_t) == 0);
  constexpr size_t kWords = sizeof(PathEvent) / sizeof(int64_t);
  constexpr size_t kWindow = 8192;
  const std::vector<int64_t> counts = of_every_rank(job, own.size());
  const size_t first_own = std::reduce(counts.begin(), counts.begin() + job.rank());
  const size_t total = std::reduce(counts.begin(), counts.end());

  std::vector<PathEvent> all(job.rank() == 0 ? total : 0);
  for (size_t first = 0; first < total; first += kWindow) {
    const size_t end = std::min(total, first + kWindow);
    std::vector<int64_t> words((end - first) * kWords);
    for (size_t i = std::max(first, first_own); i < std::min(end, first_own + own.size()); ++i) {
      std::memcpy(&words[(i - first) * kWords], &own[i - first_own], sizeof(PathEvent));
    }
    job.combine(words, Combine::kSum);
    if (job.rank() != 0) continue;
    std::memcpy(static_cast<void*>(&all[first]), words.data(), std::span(words).size_bytes());
  }
  return all;
}

}  // namespace

record::Record make_record(Collectives& job, const workload::Workload& workload,
                           const Performance& own, uint32_t chosen_step) {
  record::Record record{.chosen_step = chosen_step};
  for (const int64_t node : of_every_rank(job, job.node())) {
    record.ranks.push_back({static_cast<NodeId>(node)});
  }
  if (job.rank() == 0) record.relieved = job.relieved_nodes();
  // As in the summary, step 0 starts when the last rank has left the warm-up.
  const Time start(job.combined(own.start.count(), Combine::kMax));
  gather_steps(job, own, start, [&](std::span<const Time> arrivals, std::span<const Time> ends) {
    add_step(record, arrivals, ends);
  });
  // Not from the arrival: a step in parts enters operations before that.
  const Time begin = chosen_step == 0 ? own.start : own.ends[chosen_step - 1];
  std::vector<PathEvent> events =
      read_path_events(job, own.origin + begin, own.origin + own.ends[chosen_step]);
  for (PathEvent& event : events) event.at -= own.origin + start;
  add_path_events(record, workload, gather(job, events));
  return record;
}

}  // namespace lc::bench
