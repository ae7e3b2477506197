#pragma once

// Finds the named pipes that ranks open by themselves, and of which a restarted rank would get only
// the rest: those that it has read, and that still hold data or have a writer when it has ended. A
// pipe that the rank's own script feeds has neither.
//
// The kernel does not say who opens a pipe. So we note those that a rank is seen to have open, and
// watch those that it is likely to know: in the working folder, or named in the environment, the
// command or a script in the command. One of those is another's if it is read after the rank's end.

#include <span>

#include "base/fd.hpp"
#include "base/types.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {

class NamedPipes {
 public:
  explicit NamedPipes(std::span<const std::string> command);

  void observe(JobRank rank, const std::vector<pid_t>& processes);
  // These two are for when all of the rank's processes have ended.
  bool may_get_a_reader(JobRank rank);
  std::optional<std::string> half_read_by(JobRank rank);

 private:
  using Closings = std::map<std::string, uint64_t>;  // How often a reader has closed each.

  std::set<std::string> unclaimed_after(JobRank rank);
  void watch(const std::string& path);
  void watch_those_named_in(std::string_view text);
  bool is_a_ranks_own(const std::string& path) const;

  std::set<Pipe> inherited_;
  Fd closings_;
  std::map<int, std::string> watched_;  // By inotify's number.
  Closings closed_;
  std::map<JobRank, Closings> closed_at_end_;
  std::vector<Fd> kept_open_;
  std::map<JobRank, std::set<std::string>> seen_;
};

}  // namespace lc::launch
