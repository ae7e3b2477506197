#pragma once

// Makes sure that no process of a job outlives its launcher.
//
// The launcher adopts its orphaned descendants, and kills what is left when it ends. It spares
// those that it had before the job began: a shell that becomes the launcher leaves it its children,
// such as the reader of its output.
//
// If the launcher is killed itself, a second process, the *guardian*, kills them all. It finds them
// by a number that they inherit. That is in their environment, which they may clear or overwrite,
// and also in their limit on file locks, which Linux keeps but has not enforced since 2.4.
//
// The kernel kills the ranks only once the guardian is gone too. If it did so at the launcher's
// death, their children would take that for the end of their input.

#include <filesystem>

#include "launch/canaries.hpp"
#include "launch/fuse_keeper.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {

using RunningRanks = std::map<pid_t, JobRank>;

class Reaper {
 public:
  // Forks, so the process must have one thread. `folders` go with the job.
  Reaper(uint32_t job_ranks, std::vector<std::filesystem::path> folders);
  ~Reaper() { sweep(); }

  // They are the second process's children.
  Canaries& canaries() { return canaries_; }

  // Every rank must start so.
  void mark(JobRank rank, ProcessSpec& spec);

  // The job's, `apart_from` some ranks and their descendants. The last of all to end is our child
  // by then, so a SIGCHLD tells of it.
  std::vector<pid_t> processes(const RunningRanks& apart_from = {}) const;
  // To all of them. Returns whether there were any.
  bool signal(int number) const;
  // These two read all of /proc, so ask once for all ranks. The processes of one that has ended are
  // its *remains*, as when it was a script.
  using ByRank = std::map<JobRank, std::set<pid_t>>;
  ByRank by_rank() const;
  // Of the ranks in `inputs`. Where the program's input is given, it spares those that read another
  // pipe, and their descendants. They end once they have read it all. So do `ever_filters` that
  // have closed theirs.
  void kill_remains(const std::map<JobRank, std::optional<Pipe>>& inputs,
                    const std::set<ProcessTable::Identity>& ever_filters = {}) const;
  // Kills and reaps them all.
  void sweep();

 private:
  [[noreturn]] void watch_launcher(int lifeline, int canaries) const;
  Fd lay_fuse(uint32_t number);
  void remove_folders() const;

  uint64_t first_mark_;  // Rank 0's. The other ranks' follow it.
  std::vector<std::filesystem::path> folders_;
  std::set<ProcessTable::Identity> spared_;
  Fd lifeline_;
  std::optional<FuseKeeper> fuses_;
  Canaries canaries_;
  std::set<ProcessTable::Identity> canary_processes_;  // They may outlive the guardian.
  pid_t pid_ = -1;
};

}  // namespace lc::launch
