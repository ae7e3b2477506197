#pragma once

// Learns how the filters have ended for which their shell does not wait: those in `>(...)` and in
// the background. A shell collects them in passing, and drops their status. From Linux 6.15 on, a
// pidfd keeps that for us, whoever has collected the process.

#include <csignal>

#include "base/fd.hpp"
#include "base/types.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {

// Not TERM, KILL and the like: by those a script ends the helpers that it is done with.
bool is_a_crash(int signal);
// Whether code 1 from this process may be an answer, such as grep's, or a shell's copy of that.
bool may_answer_by_1(pid_t pid);
// Codes just above 128 are a shell's word for a signal.
constexpr bool has_failed_by_itself(int exit_code, bool may_answer) {
  return exit_code > (may_answer ? 1 : 0) && (exit_code <= 128 || exit_code >= 128 + NSIG);
}

class UnwaitedFilters {
 public:
  // Each must come after its parent.
  void observe(JobRank rank, const std::vector<pid_t>& filters);
  // Their failures are taken for a part of the rank's.
  void forget(JobRank rank);
  // Describes one, of those that have been collected by now.
  std::optional<std::string> poll_failure();

 private:
  struct Filter {
    JobRank rank = 0;
    Fd pidfd;
    std::string name;
    pid_t subshell = 0;  // Its parent, if that waits for it, and so answers for it.
    bool is_fed_by_parent = false;
    bool may_answer = false;
    bool has_a_failed_child = false;
    bool reads_a_pipe = false;  // Otherwise it is only a subshell around one that does.
  };

  void consider(JobRank rank, pid_t pid);
  void note_ends();
  static bool has_failed(const Filter& filter, int status);

  std::map<pid_t, Filter> filters_;
  std::map<JobRank, std::string> failures_;
};

}  // namespace lc::launch
