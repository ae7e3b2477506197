#pragma once

#include "launch/input_replay.hpp"

namespace lc::launch {

// Sees to it that a restarted rank does not take the rest of its input for the whole. Rank 0
// inherits our standard input, which is rewound or replayed. All ranks inherit our other pipes, as
// from `<(gunzip input)`, and those can be read only once.
class RankInput {
 public:
  // Does nothing unless ranks `may_restart`.
  explicit RankInput(bool may_restart);

  // May start a thread. Throws if this is a restart, and the rank cannot have its input again.
  void prepare(JobRank rank, bool is_restart);
  // Returns why rank 0 has not had all of its input, if so.
  std::optional<std::string> finish();

 private:
  void watch_other_pipes();

  const off_t offset_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);  // Negative unless it is a file.
  std::optional<InputReplay> replay_;
  std::vector<std::string> other_pipes_;  // As the user knows them.
  Fd reads_;                              // Readable once one of those has been read.
  bool sees_all_reads_ = true;
};

}  // namespace lc::launch
