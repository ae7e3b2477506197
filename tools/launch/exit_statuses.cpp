#include "launch/exit_statuses.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <set>

#include "bootstrap/rank_list.hpp"
#include "launch/child_process.hpp"

namespace lc::launch {

FailureKind kind_of_failure(int status, bool forced) {
  if (forced) return FailureKind::kForced;
  return WIFSIGNALED(status) ? FailureKind::kDeath : FailureKind::kOwn;
}

void ExitStatuses::record(JobRank rank, int status, FailureKind kind) {
  if (status != 0) failures_.push_back({rank, status, kind});
}

std::string ExitStatuses::summary() const {
  std::string text;
  std::set<int> described;
  for (const Failure& first : failures_) {
    if (!described.insert(first.status).second) continue;
    std::vector<JobRank> ranks;
    for (const Failure& other : failures_) {
      if (other.status == first.status) ranks.push_back(other.rank);
    }
    std::ranges::sort(ranks);
    text += (text.empty() ? "" : "; ") + bootstrap::name_all("rank", ranks) + " " +
            describe_status(first.status);
  }
  return text;
}

int ExitStatuses::exit_code(std::optional<int> aborted) const {
  const auto cause = std::ranges::min_element(failures_, {}, &Failure::kind);
  if (cause == failures_.end()) return aborted.value_or(0);
  const int code = exit_code_of(cause->status);
  return cause->kind == FailureKind::kForced ? aborted.value_or(code) : code;
}

}  // namespace lc::launch
