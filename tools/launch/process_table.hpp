#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

namespace lc::launch {

// The machine's live processes at about one instant, from /proc. A rank may be a script, or run
// under a profiler, so the launcher's own children are not the whole job.
class ProcessTable {
 public:
  // A process's number, and when it started: numbers are used again.
  using Identity = std::pair<pid_t, uint64_t>;

  ProcessTable();

  bool contains(pid_t pid) const { return processes_.contains(pid); }
  Identity identity(pid_t pid) const { return {pid, processes_.at(pid).started_ticks}; }
  // All but those that only wait to be reaped, in ascending order.
  std::vector<pid_t> living() const;
  // Does not include `ancestor`, nor those that are `spared` and their descendants.
  std::vector<pid_t> descendants(pid_t ancestor, const std::set<Identity>& spared = {}) const;
  // Whether a signal has stopped the rank, its program, or all that it can be waiting for. A
  // debugger's stop does not count, nor that of a helper beside which it works on.
  bool is_held_up_by_a_stop(pid_t rank) const;

 private:
  struct Process {
    char state = 0;
    uint64_t started_ticks = 0;
  };

  std::map<pid_t, Process> processes_;
  std::multimap<pid_t, pid_t> children_;
};

std::string name_of(pid_t pid);
// The name of its executable, which for a script is the interpreter.
std::string program_of(pid_t pid);
pid_t parent_of(pid_t pid);
bool ignores(pid_t pid, int signal);
bool blocks(pid_t pid, int signal);
// Its device's two numbers, and its inode.
using Pipe = std::tuple<uint32_t, uint32_t, uint64_t>;
Pipe pipe_of(const struct stat& file);
std::optional<Pipe> pipe_at(const std::string& path);
std::optional<Pipe> input_pipe_of(pid_t pid);
struct PipeEnd {
  int fd;
  std::string path;  // In /proc.
  Pipe pipe;
  bool writes;
};
// Those that stay open across exec, as a shell's do. A program's private ones seldom do.
// It leaves out a rank's fuse.
std::vector<PipeEnd> inheritable_pipes_of(pid_t pid);
// Whether the one writes to the other's input, as for `>(...)`.
bool feeds(pid_t parent, pid_t child);
// So that none sees the end of a pipe that another was writing before it has the signal itself.
void signal_together(const std::vector<pid_t>& processes, int number);
// Whether it reads a pipe that is not our own input.
bool reads_a_pipe(pid_t pid, const std::set<Pipe>& apart_from = {});
// Those that it has open for reading: its links in /proc, and the paths that it has them by.
std::map<std::string, std::string> named_pipes_read_by(pid_t pid);
// Under --max-restarts. With an allgather of its own, it must be in a world.
bool has_called_lc_init(pid_t pid);
// For a signal that ends a process which has not prepared for it.
bool would_die_of(pid_t pid, int signal);
// Those of its first thread. Unlike a ProcessTable, it is cheap.
std::vector<pid_t> children_of(pid_t pid);
// As a subshell is.
bool is_a_mere_fork(pid_t pid);
ProcessTable::Identity identity_of(pid_t pid);
bool has_a_signal_pending(pid_t pid);
// Whether it has collected a child at some time, and has exited with 0. Ask before collecting it.
bool has_succeeded_after_children(pid_t pid);

}  // namespace lc::launch
