#pragma once

#include <optional>
#include <string>

#include "base/types.hpp"

namespace lc::launch {

// The exit statuses of a launcher's failed ranks, and the summary and exit code that follow from
// them.
class ExitStatuses {
 public:
  // `status` is waitpid's. A rank is `forced` if the launcher had told it to end.
  void record(JobRank rank, int status, bool forced);
  size_t failures() const { return failures_.size(); }

  // "rank 2 killed by SIGKILL; ranks 0-1, 3 exited with status 1".
  std::string summary() const;
  // That of the likeliest cause: the first rank to be killed from outside or to crash, since the
  // survivors report its loss; or the first to fail by itself; or `aborted`; or the first of all.
  int exit_code(std::optional<int> aborted) const;

 private:
  struct Failure {
    JobRank rank;
    int status;
    bool forced;
  };

  std::vector<Failure> failures_;  // In the order that they became known.
};

}  // namespace lc::launch
