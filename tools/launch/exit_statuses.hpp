#pragma once

#include <optional>
#include <string>

#include "base/types.hpp"

namespace lc::launch {

// The likeliest cause of a job's end first: survivors report a death, and a launcher then forces
// the rest to end.
enum class FailureKind : uint8_t { kDeath, kOwn, kForced };
// `status` is waitpid's. A rank is `forced` if the launcher had told it to end.
FailureKind kind_of_failure(int status, bool forced);

// The exit statuses of a launcher's failed ranks, and the summary and exit code that follow from
// them.
class ExitStatuses {
 public:
  void record(JobRank rank, int status, FailureKind kind);
  size_t failures() const { return failures_.size(); }

  // "rank 2 killed by SIGKILL; ranks 0-1, 3 exited with status 1".
  std::string summary() const;
  // That of the first failure of the first kind. `aborted` comes before a forced one.
  int exit_code(std::optional<int> aborted) const;

 private:
  struct Failure {
    JobRank rank;
    int status;
    FailureKind kind;
  };

  std::vector<Failure> failures_;  // In the order that they became known.
};

}  // namespace lc::launch
