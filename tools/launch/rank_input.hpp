#pragma once

#include <filesystem>
#include <map>
#include <span>

#include "launch/input_replay.hpp"
#include "launch/named_pipes.hpp"

namespace lc::launch {

// Sees to it that a restarted rank does not take the rest of its input for the whole. Rank 0
// inherits our standard input, which is rewound or replayed. All ranks inherit our other pipes, as
// from `<(gunzip input)`, and those can be read only once. So can a named pipe.
// They also inherit the files that we have open for reading, as from `3<input`.
class RankInput {
 public:
  // Does nothing unless ranks `may_restart`.
  RankInput(bool may_restart, std::span<const std::string> command);

  void observe(const std::vector<pid_t>& processes) {
    if (named_pipes_) named_pipes_->observe(processes);
  }
  // Why the rank could not have its input again, as far as is known before it ends.
  std::optional<std::string> obstacle_to_restart(JobRank rank);
  // May start a thread. Throws if this is a restart, and the rank cannot have its input again.
  void prepare(JobRank rank, bool is_restart);
  // Returns why rank 0 has not had all of its input, if so.
  std::optional<std::string> finish();

 private:
  void watch_other_pipes();
  void watch(const std::string& pipe, const std::string& path, uint32_t event);
  void note_other_files();

  const off_t offset_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);  // Negative unless it is a file.
  std::optional<InputReplay> replay_;
  std::optional<NamedPipes> named_pipes_;
  std::vector<std::string> other_pipes_;  // As the user knows them.
  Fd reads_;                              // Readable once one of those has been read.
  bool sees_all_reads_ = true;
  std::map<int, off_t> other_files_;  // Their descriptors, and offsets at the start.
  std::map<int, std::filesystem::file_time_type> written_at_;  // Of those that ranks can write to.
};

}  // namespace lc::launch
