#include "launch/unwaited_filters.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "launch/child_process.hpp"

namespace lc::launch {
namespace {

// The kernel's, which the headers of most systems still lack.
struct PidfdInfo {
  static constexpr uint64_t kHasExited = 8;

  uint64_t mask = kHasExited;
  uint64_t cgroup = 0;
  std::array<uint32_t, 11> ids{};
  int32_t status = 0;
};
constexpr int kPidfdOpen = 434;

// As from waitpid. Nothing until it has been collected, and 0 if the kernel has not kept it.
std::optional<int> final_status(pid_t pid, const Fd& pidfd) {
  if (::kill(pid, 0) == 0) return std::nullopt;
  PidfdInfo info;
  ::ioctl(pidfd.get(), _IOWR(0xFF, 11, PidfdInfo), &info);
  return info.status;
}

bool is_a_shell(pid_t pid) {
  static const std::set<std::string> kShells = {"sh", "bash", "dash", "ksh", "zsh"};
  return kShells.contains(name_of(pid)) || kShells.contains(program_of(pid));
}

bool is_a_subshell(pid_t pid) { return is_a_shell(pid) && is_a_mere_fork(pid); }

// A script has those ignore both signals. So do `time` and `system`, but not for their children.
// While `system` has none, it shows by a blocked SIGCHLD.
bool is_in_the_background(pid_t pid, pid_t shell) {
  const auto ignores_int = [](pid_t each) { return ignores(each, SIGINT); };
  return ignores_int(pid) && ignores(pid, SIGQUIT) && !ignores_int(shell) &&
         (is_a_shell(pid) ||
          (std::ranges::all_of(children_of(pid), ignores_int) && !blocks(pid, SIGCHLD)));
}

}  // namespace

bool is_a_crash(int signal) {
  constexpr std::array kCrashes = {SIGILL,  SIGTRAP, SIGABRT, SIGBUS, SIGFPE,
                                   SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS};
  return std::ranges::count(kCrashes, signal) > 0;
}

bool may_answer_by_1(pid_t pid) {
  static const std::set<std::string> kNames = {"grep", "egrep", "fgrep", "zgrep",
                                               "rg",   "diff",  "cmp"};
  return is_a_mere_fork(pid) || is_a_shell(pid) || kNames.contains(name_of(pid));
}

void UnwaitedFilters::observe(JobRank rank, const std::vector<pid_t>& filters) {
  note_ends();
  for (const pid_t pid : filters) {
    consider(rank, pid);
    const bool may_answer = may_answer_by_1(pid);
    std::string name = name_of(pid);
    if (!filters_.contains(pid) || name.empty()) continue;  // It may have just gone.
    filters_[pid].name = std::move(name);
    filters_[pid].may_answer = may_answer;
    filters_[pid].reads_a_pipe = true;
  }
}

void UnwaitedFilters::consider(JobRank rank, pid_t pid) {
  if (filters_.contains(pid)) return;
  const pid_t parent = parent_of(pid);
  // A program asks for the status, or leaves it to us. That of a subshell says too little.
  if (!is_a_shell(parent) && !is_a_subshell(pid)) return;
  if (is_a_subshell(parent)) consider(rank, parent);
  const bool is_fed = feeds(parent, pid);
  // Nothing outside a shell shows whether its script tests a `wait`.
  const bool is_waited_for = !is_in_the_background(pid, parent) && !is_fed;
  const bool is_of_interest = !is_waited_for || filters_.contains(parent);
  // One that has just been forked may have yet to go into the background.
  if (!is_of_interest && is_a_mere_fork(pid)) return;
  filters_[pid] = {
      .rank = rank,
      .pidfd = Fd(is_of_interest ? static_cast<int>(::syscall(kPidfdOpen, pid, 0)) : -1),
      .name = name_of(pid),
      .subshell = is_waited_for ? parent : 0,
      .is_fed_by_parent = is_fed};
}

void UnwaitedFilters::forget(JobRank rank) {
  std::erase_if(filters_, [&](const auto& entry) { return entry.second.rank == rank; });
  failures_.erase(rank);
}

std::optional<std::string> UnwaitedFilters::poll_failure() {
  note_ends();
  return failures_.empty() ? std::nullopt : std::optional(failures_.begin()->second);
}

void UnwaitedFilters::note_ends() {
  std::map<pid_t, int> ended;
  for (const auto& [pid, filter] : filters_) {
    const std::optional<int> status = final_status(pid, filter.pidfd);
    if (!status) continue;
    ended[pid] = *status;
    if (has_failed(filter, *status) && filters_.contains(filter.subshell))
      filters_[filter.subshell].has_a_failed_child = true;
  }
  for (const auto& [pid, status] : ended) {
    const Filter filter = std::move(filters_.extract(pid).mapped());
    if (filter.subshell != 0 || !has_failed(filter, status)) continue;
    failures_.emplace(filter.rank, fmt::format("{} (pid {}, below a rank) {}", filter.name, pid,
                                               describe_status(status)));
  }
}

// SIGKILL is also what a lack of memory brings, and a script need only close a pipe that it feeds.
bool UnwaitedFilters::has_failed(const Filter& filter, int status) {
  if (!filter.reads_a_pipe && !filter.has_a_failed_child) return false;
  const int code = exit_code_of(status);
  return has_failed_by_itself(code, filter.may_answer && !filter.has_a_failed_child) ||
         is_a_crash(code - 128) || (filter.is_fed_by_parent && code - 128 == SIGKILL);
}

}  // namespace lc::launch
