#pragma once

// Notices when a process below a rank has been ended before it could finish writing.
//
// A *filter* is such a process that reads a pipe. Nobody asks how it has fared, so its death would
// go unnoticed. While it lives we can see its pipe. But a signal to the whole process group usually
// ends it before we can look, and then there are only traces: its writer's pipe has no reader, or
// it is left for us to collect.

#include <sys/types.h>

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "launch/reaper.hpp"
#include "launch/unwaited_filters.hpp"

namespace lc::launch {

using Voice = std::function<void(const std::string&)>;

class LostOutput {
 public:
  LostOutput(const RunningRanks& running, Voice say) : running_(running), say_(std::move(say)) {}

  // Before it is passed on to `processes`, which are all of the job's.
  void handle_signal(const std::vector<pid_t>& processes, int signal);
  // For what has outlived its rank.
  void handle_orphans(const std::vector<pid_t>& orphans);
  // For a process that is no rank, before we collect it. `status` is waitpid's. A failure
  // `before_a_restart` is taken for a part of that rank's failure.
  void handle_orphan_ended(pid_t pid, int status, bool before_a_restart);
  // For processes that have had their grace, and are about to be killed.
  void handle_leftovers(const std::vector<pid_t>& leftovers);

  // From a Survey.
  void observe(JobRank rank, const std::vector<pid_t>& processes);
  void handle_restart(JobRank rank) { unwaited_.forget(rank); }
  // Once all of its processes have been collected.
  void handle_job_ended();
  // All that we have seen read a pipe.
  const std::set<ProcessTable::Identity>& ever_filters() const { return ever_filters_; }

  // If so, that has been said.
  bool any() const { return any_; }

 private:
  std::vector<pid_t> filters_among(std::vector<pid_t> processes) const;
  void look_for_traces(const std::vector<pid_t>& processes);
  void report(const std::string& what, const std::string& advice);

  const RunningRanks& running_;
  Voice say_;
  std::set<pid_t> filters_;  // Those that no script is likely to end on purpose.
  std::set<ProcessTable::Identity> ever_filters_;
  std::set<ProcessTable::Identity> fed_by_parents_;  // Among those.
  UnwaitedFilters unwaited_;
  bool any_ = false;
};

}  // namespace lc::launch
