#include "status/advice.hpp"

#include <fmt/format.h>

namespace lc::status {

namespace {

constexpr size_t kMostLines = 2;
constexpr double kLeastShare = 0.03;  // Of the job's time.
// Fewer calls are set-up, not a loop.
constexpr uint64_t kLeastLongSums = 4;

double share_of(Duration time, const CommReport& report) {
  return 1.0 * time.count() / std::max(report.age, Duration(1)).count();
}

std::string overlap_the_wait(const CommReport& report) {
  const CallPattern& calls = report.calls;
  if (calls.long_sums < kLeastLongSums || share_of(report.waited, report) < kLeastShare) return "";
  if (2 * calls.long_sums_after_short_call > calls.long_sums) {
    return "a small blocking call hides the lateness from the large sum after it. Start both, and "
           "any halo, before you wait (MPI_Iallreduce, lc_iallreduce)";
  }
  if (share_of(calls.waited_elsewhere, report) < kLeastShare) return "";
  return "early ranks wait in MPI, where they could be summing. Start the large sum "
         "(MPI_Iallreduce) before you wait for the halo";
}

std::string balance_the_load(const CommReport& report) {
  const auto dominates = [&](const auto& rows) {
    return !rows.empty() && share_of(rows.front().score.total, report) >= kLeastShare &&
           2 * rows.front().score.total > report.waited;
  };
  if (dominates(report.late_ranks)) {
    const Who& who = report.late_ranks.front().who;
    return fmt::format("rank {} causes most of the waiting. Give it less work, or look at its core",
                       who.rank);
  }
  if (!dominates(report.late_hosts)) return "";
  const HostScore& host = report.late_hosts.front();
  return fmt::format("{} (node {}) causes most of the waiting. See what else runs there", host.host,
                     host.node);
}

std::string save_the_copy(const CommReport& report) {
  const double share = share_of(report.calls.copying_in, report);
  if (report.calls.long_sums < kLeastLongSums || share < kLeastShare) return "";
  return fmt::format(
      "copying large inputs takes {:.0f}% of the time. Allocate them with "
      "MPI_Alloc_mem or lc_alloc",
      100 * share);
}

}  // namespace

std::string advise(const CommReport& report) {
  std::string text;
  size_t lines = 0;
  for (const auto rule : {overlap_the_wait, balance_the_load, save_the_copy}) {
    if (const std::string line = rule(report); !line.empty() && lines++ < kMostLines)
      text += fmt::format("  Advice: {}.\n", line);
  }
  return text;
}

}  // namespace lc::status
