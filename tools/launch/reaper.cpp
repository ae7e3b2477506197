#include "launch/reaper.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/environment.hpp"
#include "base/system_calls.hpp"
#include "bootstrap/lone_rank.hpp"
#include "bootstrap/rejoin_host.hpp"
#include "bootstrap/stage.hpp"
#include "bootstrap/variables.hpp"

namespace lc::launch {
namespace {

constexpr const char* kMarkVariable = "LATECOMER_INTERNAL_MARK";
constexpr const char* kGuardianName = "lc-guardian";
// A process may fork while we look, so sweeps repeat; one that cannot die must not keep us.
constexpr int kMaxSweeps = 500;
constexpr Duration kSweepPause = std::chrono::milliseconds(10);

// Far above any limit that somebody has meant, and far below none.
uint64_t random_mark(uint32_t job_ranks) {
  constexpr uint64_t kChoices = (1ULL << bootstrap::kMarkBits) - bootstrap::kMaxRanks;
  return bootstrap::top_of_mark(job_ranks == 1) << bootstrap::kMarkBits |
         bootstrap::random_id() % kChoices;
}

// The rank whose mark it has, if it is of the job whose first mark is `first`.
std::optional<JobRank> rank_marked_on(pid_t pid, uint64_t first) {
  rlimit locks{};
  if (::prlimit(pid, RLIMIT_LOCKS, nullptr, &locks) == 0 &&
      locks.rlim_cur - first < bootstrap::kMaxRanks) {
    return locks.rlim_cur - first;
  }
  const auto text = bootstrap::variable_at_start(pid, kMarkVariable);
  const uint64_t rank = parse_number<uint64_t>(text.value_or("")).value_or(0) - first;
  return rank < bootstrap::kMaxRanks ? std::optional<JobRank>(rank) : std::nullopt;
}

bool is_a_guardian(pid_t pid) {
  std::string name;
  std::ifstream("/proc/" + std::to_string(pid) + "/comm") >> name;
  return name == kGuardianName;
}

// With their descendants, which a launcher among them will have marked as its own. Only its
// guardian can find those that have just lost their parent, so that is left to end by itself.
Reaper::ByRank find_marked(const ProcessTable& table, uint64_t first) {
  const std::vector<pid_t> living = table.living();
  Reaper::ByRank found;
  for (const pid_t pid : living) {
    const std::optional<JobRank> rank = rank_marked_on(pid, first);
    if (!rank) continue;
    found[*rank].insert(pid);
    for (const pid_t descendant : table.descendants(pid)) {
      if (std::ranges::binary_search(living, descendant) && !is_a_guardian(descendant))
        found[*rank].insert(descendant);
    }
  }
  return found;
}

// The program itself may read a pipe too, and so may a loop that runs it.
void leave_out_filters(const ProcessTable& table, Pipe input,
                       const std::set<ProcessTable::Identity>& ever_filters,
                       std::set<pid_t>& processes) {
  for (const pid_t pid : std::set(processes)) {
    const bool has_read_all = ever_filters.contains(table.identity(pid)) && !reads_a_pipe(pid);
    if (!has_read_all && !reads_a_pipe(pid, {input})) continue;
    std::vector<pid_t> family = table.descendants(pid);
    family.push_back(pid);
    if (std::ranges::any_of(family, has_called_lc_init)) continue;
    for (const pid_t member : family) processes.erase(member);
  }
}

// `spare` takes those that shall live out of a rank's processes.
void kill_marked(uint64_t first, const auto& spare) {
  for (int i = 0; i < kMaxSweeps; ++i) {
    const ProcessTable table;
    bool has_killed = false;
    for (auto& [rank, processes] : find_marked(table, first)) {
      spare(table, rank, processes);
      signal_together({processes.begin(), processes.end()}, SIGKILL);
      has_killed |= !processes.empty();
    }
    if (!has_killed) break;
    std::this_thread::sleep_for(kSweepPause);
  }
}

// The guardian of a launcher that is itself a rank must outlive the sweep of the outer job. It ends
// by itself.
void shed_mark() {
  rlimit locks{};
  ::getrlimit(RLIMIT_LOCKS, &locks);
  locks.rlim_cur = locks.rlim_max;
  ::setrlimit(RLIMIT_LOCKS, &locks);
  if (char* mark = std::getenv(kMarkVariable)) *mark = '\0';  // NOLINT(concurrency-mt-unsafe)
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

Reaper::Reaper(uint32_t job_ranks, std::vector<std::filesystem::path> folders)
    : first_mark_(random_mark(job_ranks)), folders_(std::move(folders)) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (have_children()) {
    const ProcessTable table;
    for (const pid_t pid : table.descendants(::getpid())) spared_.insert(table.identity(pid));
  }
  Ends lifeline = open_socket_pair(SOCK_SEQPACKET);
  Ends canaries = open_socket_pair(SOCK_SEQPACKET);
  pid_ = ::fork();
  if (pid_ < 0) throw_errno(LC_ERR_RESOURCE, "start a process");
  if (pid_ == 0) watch_launcher(lifeline.theirs.get(), canaries.theirs.get());
  lifeline_ = std::move(lifeline.ours);
  canaries.theirs = Fd();
  canaries_ = Canaries(std::move(canaries.ours));
  for (const pid_t canary : children_of(pid_)) canary_processes_.insert(identity_of(canary));
  fuses_.emplace();
}

void Reaper::mark(JobRank rank, ProcessSpec& spec) {
  spec.variables[kMarkVariable] = std::to_string(first_mark_ + rank);
  ::getrlimit(RLIMIT_LOCKS, &spec.file_locks);
  spec.file_locks.rlim_cur = std::min<rlim_t>(first_mark_ + rank, spec.file_locks.rlim_max);
  spec.fuse = lay_fuse(2 * rank);
  if (!spec.fuse) return;
  spec.programs_fuse = lay_fuse(2 * rank + 1);
  spec.inherited_fds.push_back(spec.programs_fuse.get());
  spec.variables[bootstrap::kFuseFdVariable] = std::to_string(spec.programs_fuse.get());
}

// A pipe for each, since before Linux 5.6 any reader's end would set off all the others' fuses.
Fd Reaper::lay_fuse(uint32_t number) {
  auto [reader, writer] = open_pipe();
  if (!send_fuse(lifeline_, number, writer)) return {};
  send_fuse(fuses_->socket(), number, writer);
  ::fcntl(reader.get(), F_SETSIG, SIGKILL);
  ::fcntl(reader.get(), F_SETFL, O_ASYNC);
  return std::move(reader);
}

Reaper::ByRank Reaper::by_rank() const { return find_marked(ProcessTable(), first_mark_); }

void Reaper::kill_remains(const std::map<JobRank, std::optional<Pipe>>& inputs,
                          const std::set<ProcessTable::Identity>& ever_filters) const {
  if (inputs.empty()) return;
  kill_marked(first_mark_,
              [&](const ProcessTable& table, JobRank rank, std::set<pid_t>& processes) {
                const auto input = inputs.find(rank);
                if (input == inputs.end()) return processes.clear();
                if (input->second)
                  leave_out_filters(table, *input->second, ever_filters, processes);
              });
}

void Reaper::watch_launcher(int lifeline, int canaries) const {
  ::dup2(lifeline, STDIN_FILENO);
  ::dup2(canaries, STDOUT_FILENO);
  close_descriptors_from(STDOUT_FILENO + 1);
  shed_mark();
  ::prctl(PR_SET_NAME, kGuardianName);
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  start_canary(Route::kGroup);
  // Out of reach of what is sent to the launcher's group. Within its session, the canary's end
  // could orphan that group, and the kernel would then hang up on it.
  ::setsid();
  start_canary(Route::kEveryone);
  ::close(STDOUT_FILENO);

  [[maybe_unused]] const auto kept_open = receive_fuses(STDIN_FILENO);
  kill_marked(first_mark_, [](const auto&... /*nobody*/) {});
  for (const pid_t canary : children_of(::getpid())) ::kill(canary, SIGKILL);
  remove_folders();
  ::_exit(EXIT_SUCCESS);
}

std::vector<pid_t> Reaper::processes(const RunningRanks& apart_from) const {
  const ProcessTable table;
  std::set<ProcessTable::Identity> left_out = spared_;
  left_out.insert(canary_processes_.begin(), canary_processes_.end());
  for (const auto& [pid, rank] : apart_from) {
    if (table.contains(pid)) left_out.insert(table.identity(pid));
  }
  if (table.contains(pid_)) left_out.insert(table.identity(pid_));
  return table.descendants(::getpid(), left_out);
}

bool Reaper::signal(int number) const {
  const std::vector<pid_t> job = processes();
  for (const pid_t pid : job) ::kill(pid, number);
  return !job.empty();
}

void Reaper::sweep() {
  // Unless something has killed it and it has been reaped: then its number may be another's.
  if (const pid_t reaper = std::exchange(pid_, -1);
      reaper > 0 && ::waitpid(reaper, nullptr, WNOHANG) == 0) {
    ::kill(reaper, SIGKILL);
    ::waitpid(reaper, nullptr, 0);
  }
  canary_processes_.clear();
  for (int i = 0; i < kMaxSweeps && have_children() && signal(SIGKILL); ++i) {
    std::this_thread::sleep_for(kSweepPause);
  }
  remove_folders();
}

void Reaper::remove_folders() const {
  std::error_code ignored;
  for (const auto& folder : folders_) std::filesystem::remove_all(folder, ignored);
}

}  // namespace lc::launch
