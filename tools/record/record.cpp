#include "record/record.hpp"

#include <algorithm>

#include "workload/trace.hpp"

namespace lc::record {

using workload::to_us;

void add_step(Record& record, std::span<const Time> arrivals, std::span<const Time> ends) {
  std::vector<Time> sorted(arrivals.begin(), arrivals.end());
  const auto median = sorted.begin() + (sorted.size() - 1) / 2;
  std::ranges::nth_element(sorted, median);
  const Rank last = std::ranges::max_element(arrivals) - arrivals.begin();

  ++record.ranks[last].times_last;
  for (Rank rank = 0; rank < arrivals.size(); ++rank) {
    const double late_us = std::max(0.0, to_us(arrivals[rank] - *median));
    RankRow& row = record.ranks[rank];
    row.total_late_us += late_us;
    row.worst_late_us = std::max(row.worst_late_us, late_us);
    if (record.steps.size() == record.chosen_step) {
      record.arrivals.push_back({to_us(arrivals[rank]), to_us(ends[rank])});
    }
  }
  record.steps.push_back(
      {to_us(*median), to_us(arrivals[last]), last, to_us(std::ranges::max(ends))});
}

Record record_of_recording(const std::filesystem::path& folder) {
  const workload::Workload workload = workload::read_trace(folder);
  Record record{.summary = {{"workload", workload.name},
                            {"schedule", "recording"},
                            {"ranks", workload.ranks},
                            {"nodes", workload.nodes()},
                            {"recording", true}},
                .chosen_step = workload.steps};
  workload::add_limits(record.summary, workload);
  for (Rank rank = 0; rank < workload.ranks; ++rank)
    record.ranks.push_back({workload.node_of(rank)});
  std::vector<Time> arrivals(workload.ranks);
  for (uint32_t step = 0; step < workload.steps; ++step) {
    std::ranges::fill(arrivals, std::ranges::max(arrivals) + workload.compute);
    for (const workload::Lateness& late : workload.late_in(step)) arrivals[late.rank] += late.late;
    add_step(record, arrivals, arrivals);
  }
  return record;
}

}  // namespace lc::record
