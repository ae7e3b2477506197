#pragma once

#include <filesystem>
#include <map>
#include <span>

#include "launch/input_replay.hpp"
#include "launch/named_pipes.hpp"
#include "launch/read_watch.hpp"

namespace lc::launch {

// Sees to it that a restarted rank does not take the rest of its input for the whole. Rank 0
// inherits our standard input, which is replayed if it is a pipe or a socket. All ranks inherit our
// other descriptors, each of which must be known to be safe. They may also open named pipes.
class RankInput {
 public:
  // Does nothing unless ranks `may_restart`.
  RankInput(bool may_restart, std::span<const std::string> command);

  void observe(const std::vector<pid_t>& processes);
  // Why no rank will ever be restarted, if that is clear from the start.
  std::optional<std::string> lasting_obstacle() const;
  // Why the rank could not have its input again, as far as is known before it ends.
  std::optional<std::string> obstacle_to_restart(JobRank rank);
  // May start a thread. Throws if this is a restart, and the rank cannot have its input again.
  void prepare(JobRank rank, bool is_restart);
  // Returns why rank 0 has not had all of its input, if so.
  std::optional<std::string> finish();

 private:
  void provide_for(int fd, Inherited kind);

  std::optional<InputReplay> replay_;
  std::optional<NamedPipes> named_pipes_;
  std::vector<int> unknown_;  // Descriptors.
  ReadWatch standard_input_;
  ReadWatch streams_;
  std::map<int, off_t> files_;  // Their descriptors, and offsets at the start.
  std::map<int, std::filesystem::file_time_type> written_at_;  // Of those that ranks can write to.
};

}  // namespace lc::launch
