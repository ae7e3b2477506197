#include "launch/reaper.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "launch/process_table.hpp"
#include "net/auth.hpp"

namespace lc::launch {
namespace {

constexpr const char* kMarkVariable = "LATECOMER_INTERNAL_JOB";
constexpr const char* kRankMarkVariable = "LATECOMER_INTERNAL_JOB_RANK";
// A process may fork while we look, so sweeps repeat; one that cannot die must not keep us.
constexpr int kMaxSweeps = 500;
constexpr Duration kSweepPause = std::chrono::milliseconds(10);

void kill_marked(const char* variable, const std::string& value) {
  for (int i = 0; i < kMaxSweeps; ++i) {
    const auto marked = ProcessTable().started_with(fmt::format("{}={}", variable, value));
    if (marked.empty()) break;
    for (const pid_t pid : marked) ::kill(pid, SIGKILL);
    std::this_thread::sleep_for(kSweepPause);
  }
}

// Reaps those that have ended.
bool have_children() {
  pid_t reaped = 0;
  do {
    reaped = ::waitpid(-1, nullptr, WNOHANG);
  } while (reaped > 0);
  return reaped == 0;
}

}  // namespace

Reaper::Reaper()
    : job_(fmt::format("{:016x}", WireReader(net::random_nonce()).get<uint64_t>())),
      scratch_(std::filesystem::path(::access("/dev/shm", W_OK) == 0 ? "/dev/shm" : "/tmp") /
               ("latecomer-" + job_)) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  Ends lifeline = open_socket_pair();
  pid_ = ::fork();
  if (pid_ < 0) throw_errno(LC_ERR_RESOURCE, "start a process");
  if (pid_ == 0) watch_launcher(lifeline.theirs.get());
  lifeline_ = std::move(lifeline.ours);
}

Variables Reaper::mark(JobRank rank) const {
  return {{kMarkVariable, job_}, {kRankMarkVariable, fmt::format("{}-{}", job_, rank)}};
}

void Reaper::kill_remains(JobRank rank) const {
  kill_marked(kRankMarkVariable, mark(rank).at(kRankMarkVariable));
}

void Reaper::watch_launcher(int lifeline) const {
  // Holding nothing else, and out of reach of what is sent to the launcher's process group.
  ::dup2(lifeline, STDIN_FILENO);
  ::closefrom(STDIN_FILENO + 1);
  ::setpgid(0, 0);
  ::prctl(PR_SET_NAME, "lc-guardian");
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);

  char nothing = 0;
  std::ignore = ::read(STDIN_FILENO, &nothing, 1);
  kill_marked(kMarkVariable, job_);
  remove_scratch();
  ::_exit(EXIT_SUCCESS);
}

void Reaper::signal(int number) const {
  for (const pid_t pid : ProcessTable().descendants(::getpid())) {
    if (pid != pid_) ::kill(pid, number);
  }
}

void Reaper::sweep() {
  // Unless something has killed it and it has been reaped: then its number may be another's.
  if (const pid_t reaper = std::exchange(pid_, -1);
      reaper > 0 && ::waitpid(reaper, nullptr, WNOHANG) == 0) {
    ::kill(reaper, SIGKILL);
    ::waitpid(reaper, nullptr, 0);
  }
  for (int i = 0; i < kMaxSweeps && have_children(); ++i) {
    signal(SIGKILL);
    std::this_thread::sleep_for(kSweepPause);
  }
  remove_scratch();
}

void Reaper::remove_scratch() const {
  std::error_code ignored;
  std::filesystem::remove_all(scratch_, ignored);
}

}  // namespace lc::launch
