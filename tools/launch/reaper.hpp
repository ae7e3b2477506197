#pragma once

// Makes sure that no process of a job outlives its launcher.
//
// The launcher adopts its orphaned descendants, and kills what is left when it ends. If it is
// killed itself, the kernel kills the ranks (see `spawn`), but not their children. For those, a
// second process waits for the launcher's end, and finds them by a mark in their environment.

#include <filesystem>

#include "launch/child_process.hpp"

namespace lc::launch {

class Reaper {
 public:
  // Forks, so the process must have one thread.
  Reaper();
  ~Reaper() { sweep(); }

  // Every rank must start with these.
  Variables mark(JobRank rank) const;
  // A private folder, in memory if possible, that does not exist yet. It goes with the job.
  const std::filesystem::path& scratch() const { return scratch_; }

  // To all of the job's processes.
  void signal(int number) const;
  // Kills what a rank that has ended may have left running, as when it was a script.
  void kill_remains(JobRank rank) const;
  // Kills and reaps them all.
  void sweep();

 private:
  [[noreturn]] void watch_launcher(int lifeline) const;
  void remove_scratch() const;

  std::string job_;  // Unguessable, so that nobody can have put anything at `scratch_`.
  std::filesystem::path scratch_;
  Fd lifeline_;
  pid_t pid_ = -1;
};

}  // namespace lc::launch
