#pragma once

// The named pipes that ranks may open by themselves, and of which a restarted rank would get only
// the rest. The kernel does not say who opens a pipe, nor how much was read. So every pipe counts
// that a rank is seen to read, or that the command, its script or the environment names.
//
// None is ever opened: that would let in a writer which waits for another reader.

#include <span>

#include "base/fd.hpp"
#include "base/types.hpp"
#include "launch/inherited.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {

class NamedPipes {
 public:
  NamedPipes(std::span<const std::string> command, const std::map<int, Inherited>& inherited);

  // Of the working folder, and those that the command names. These do not count until somebody
  // reads them, which is for the caller to watch. Nor do the streams that are `inherited`.
  std::vector<std::string> in_its_folders() const;
  void observe(const std::vector<pid_t>& processes);
  // One that counts, and that exists now.
  std::optional<std::string> find();

 private:
  // One that a rank has at a path which is not ours, as in a container.
  struct Held {
    std::string path;
    Fd handle;  // With O_PATH, which opens no pipe.
  };

  bool is_a_ranks_own(const std::string& path) const;

  std::set<Pipe> standard_streams_;
  std::set<Pipe> watched_;
  std::set<std::string> folders_ = {"."};  // Most are none.
  std::map<Pipe, Held> held_;
  std::set<std::string> paths_;  // Named or seen. Most are of no pipe.
  Time none_until_{0};
};

}  // namespace lc::launch
