#pragma once

// Finds the named pipes that ranks open by themselves, and of which a restarted rank would get only
// the rest: those that it has read, and that still hold data or have a writer when it has ended. A
// pipe that the rank's own script feeds has neither.
//
// The kernel does not say who opens a pipe. So we note those that a rank is seen to have open, and
// watch those that it is likely to know: in the working folder, or named in the environment, the
// command or a script in the command. If one that is so named is made later, its time of access
// tells.

#include <span>

#include "base/fd.hpp"
#include "base/types.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {

class NamedPipes {
 public:
  explicit NamedPipes(std::span<const std::string> command);

  void observe(JobRank rank, const std::vector<pid_t>& processes);
  // Once all of the rank's processes have ended.
  std::optional<std::string> half_read_by(JobRank rank);

 private:
  std::set<std::string> pipes_among(const std::set<std::string>& paths) const;
  void note_closings();
  bool is_a_ranks_own(const std::string& path) const;

  std::set<Pipe> inherited_;
  std::set<std::string> named_;
  std::set<std::string> unwatched_;
  Time search_lasts_until_{0};
  Fd closings_;
  std::map<int, std::string> watched_;  // By inotify's number.
  std::set<std::string> closed_;        // By a reader.
  std::map<JobRank, std::set<std::string>> seen_;
  std::vector<Fd> kept_open_;
};

}  // namespace lc::launch
