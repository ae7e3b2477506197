#pragma once

// The named pipes that ranks may open by themselves, and of which a restarted rank would get only
// the rest. The kernel does not say who opens a pipe, nor how much was read. So every pipe counts
// that a rank is seen to read, or that the command, its script or the environment names.
//
// None is ever opened: that would let in a writer which waits for another reader.

#include <span>

#include "base/types.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {

class NamedPipes {
 public:
  explicit NamedPipes(std::span<const std::string> command);

  // These do not count until somebody reads them, which is for the caller to watch.
  std::vector<std::string> in_working_folder() const;
  void observe(const std::vector<pid_t>& processes);
  // One that counts, and that exists now.
  std::optional<std::string> find();

 private:
  bool is_a_ranks_own(const std::string& path) const;

  std::set<Pipe> inherited_;
  std::set<std::string> paths_;  // Named or seen. Most are of no pipe.
  Time none_until_{0};
};

}  // namespace lc::launch
