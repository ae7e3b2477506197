#include "launch/lost_output.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include <algorithm>

#include "launch/child_process.hpp"
#include "launch/process_table.hpp"
#include "launch/signals.hpp"

namespace lc::launch {
namespace {

constexpr const char* kShieldIt =
    ". Let filters and background writers ignore signals, as in "
    ">(trap '' INT TERM HUP QUIT USR1 USR2; gzip)";

// The first process is the rank's own.
std::vector<pid_t> filters_of(const std::vector<pid_t>& processes) {
  const std::set<Pipe> input = {input_pipe_of(processes.front()).value_or(Pipe())};
  std::vector<pid_t> filters(processes.begin() + 1, processes.end());
  std::erase_if(filters, [&](pid_t pid) { return !reads_a_pipe(pid, input); });
  return filters;
}

bool has_no_reader(const PipeEnd& end) {
  const Fd pipe(::open(end.path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  if (!pipe) return errno == ENXIO;
  pollfd state{pipe.get(), 0, 0};
  return ::poll(&state, 1, 0) == 1 && (state.revents & POLLERR) != 0;
}

}  // namespace

// A filter cannot be spared the signal: it may be the program itself, with its input from a pipe.
// One that catches the signal may tidy up, and then die of it.
void LostOutput::handle_signal(const std::vector<pid_t>& processes, int signal) {
  for (const pid_t pid : filters_among(processes)) {
    filters_.insert(pid);
    if (would_die_of(pid, signal))
      report(fmt::format("the signal ends {}, which reads a pipe", name_of(pid)), kShieldIt);
  }
  if (!ends_the_job(signal)) look_for_traces(processes);  // The others never leave exit code 0.
}

void LostOutput::look_for_traces(const std::vector<pid_t>& processes) {
  const std::vector<PipeEnd> ours = inheritable_pipes_of(::getpid());
  for (const pid_t pid : processes) {
    for (const PipeEnd& end : inheritable_pipes_of(pid)) {
      if (end.writes && std::ranges::count(ours, end.pipe, &PipeEnd::pipe) == 0 &&
          has_no_reader(end)) {
        report(fmt::format("after the signal, nothing reads what {} writes", name_of(pid)),
               kShieldIt);
      }
    }
  }
  // Last, because a rank may end at any time, and takes the traces with it.
  for (const auto& [pid, rank] : running_) {
    if (!has_succeeded_after_children(pid)) continue;
    report(
        fmt::format("rank {} ended before the signal's effect on its children could be seen", rank),
        ". Send the signal to the launcher alone");
  }
}

void LostOutput::observe(JobRank rank, const std::vector<pid_t>& processes) {
  const std::vector<pid_t> filters = filters_of(processes);
  for (const pid_t pid : filters) {
    ever_filters_.insert(identity_of(pid));
    if (feeds(parent_of(pid), pid)) fed_by_parents_.insert(identity_of(pid));
  }
  unwaited_.observe(rank, filters);
}

void LostOutput::handle_job_ended() {
  if (const auto failure = unwaited_.poll_failure()) report(*failure, "");
}

void LostOutput::handle_orphans(const std::vector<pid_t>& orphans) {
  for (const pid_t pid : filters_among(orphans)) {
    ever_filters_.insert(identity_of(pid));
    // Otherwise its script has just ended it, on purpose.
    if (!has_a_signal_pending(pid)) filters_.insert(pid);
  }
}

void LostOutput::handle_orphan_ended(pid_t pid, int status, bool before_a_restart) {
  const int signal = exit_code_of(status) - 128;  // Also if a shell says so.
  const auto filter = filters_.extract(pid);
  const bool is_passed_on = signal == SIGUSR1 || signal == SIGUSR2;
  const bool was_killed =
      filter ? signal > 0 : is_passed_on || (!before_a_restart && is_a_crash(signal));
  const bool was_fed = fed_by_parents_.erase(identity_of(pid)) > 0;
  const bool has_failed = ever_filters_.erase(identity_of(pid)) > 0 && !before_a_restart &&
                          (has_failed_by_itself(exit_code_of(status), may_answer_by_1(pid)) ||
                           (was_fed && signal == SIGKILL));
  if (!was_killed && !has_failed) return;
  report(fmt::format("{} (pid {}, below a rank) {}", name_of(pid), pid, describe_status(status)),
         is_passed_on ? kShieldIt : "");
}

void LostOutput::handle_leftovers(const std::vector<pid_t>& leftovers) {
  if (leftovers.empty()) return;
  any_ = true;
  std::set<std::string> names;
  for (const pid_t pid : leftovers) names.insert(name_of(pid));
  say_(fmt::format(
      "killing what has outlived the ranks and --grace: {}; output may be cut short. Let the "
      "script `wait` for it or `kill` it, or raise --grace",
      fmt::join(names, ", ")));
}

std::vector<pid_t> LostOutput::filters_among(std::vector<pid_t> processes) const {
  std::set<Pipe> inputs;  // A rank's children inherit its input, and the rank answers for that.
  for (const auto& [pid, rank] : running_) {
    if (const auto input = input_pipe_of(pid)) inputs.insert(*input);
  }
  std::erase_if(processes,
                [&](pid_t pid) { return running_.contains(pid) || !reads_a_pipe(pid, inputs); });
  return processes;
}

void LostOutput::report(const std::string& what, const std::string& advice) {
  if (!std::exchange(any_, true)) say_(what + "; output may be cut short" + advice);
}

}  // namespace lc::launch
