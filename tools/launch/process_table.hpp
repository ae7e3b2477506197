#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace lc::launch {

// The machine's live processes at about one instant, from /proc. A rank may be a script, or run
// under a profiler, so the launcher's own children are not the whole job.
class ProcessTable {
 public:
  ProcessTable();

  // Does not include `ancestor`.
  std::vector<pid_t> descendants(pid_t ancestor) const;
  // Whether it, or a descendant, has been stopped by a signal. A debugger's stop does not count.
  bool stopped_within(pid_t ancestor) const;
  // Those that started with `entry` (NAME=VALUE) in their environment.
  std::vector<pid_t> started_with(const std::string& entry) const;

 private:
  std::map<pid_t, char> states_;
  std::multimap<pid_t, pid_t> children_;
};

}  // namespace lc::launch
