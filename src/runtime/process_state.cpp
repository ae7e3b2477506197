#include "runtime/process_state.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <charconv>
#include <csignal>
#include <memory>
#include <optional>

namespace lc::runtime {

namespace {

using Page = std::array<char, 4096>;

// A signal takes effect only when a thread of the process gets a core.
constexpr uint64_t kStop = uint64_t{1} << (SIGSTOP - 1);
constexpr uint64_t kKill = uint64_t{1} << (SIGKILL - 1);

Fd open_file(const std::string& path) { return Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC)); }

// A status lists all the user's groups before most other fields. They make way if the page is full.
std::string_view read_file(const Fd& file, Page& page) {
  constexpr std::string_view kGroups = "\nGroups:\t";
  size_t kept = 0;
  for (off_t offset = 0;;) {
    const ssize_t count = ::pread(file.get(), page.data() + kept, page.size() - kept, offset);
    const std::string_view text(page.data(), kept + std::max<ssize_t>(count, 0));
    const size_t label = text.size() < page.size() ? std::string_view::npos : text.find(kGroups);
    if (label == std::string_view::npos) return text;
    const size_t first = label + kGroups.size();
    const size_t end = std::min(text.find('\n', first), text.size());
    if (end == first) return text;
    kept = std::shift_left(page.begin() + first, page.end(), end - first) - page.begin();
    offset += count;
  }
}

// The rest of the line of a status file that starts with `label`.
std::string_view field(std::string_view status, std::string_view label) {
  const size_t at = status.find(label);
  if (at == std::string_view::npos) return {};
  status.remove_prefix(at + label.size());
  return status.substr(0, status.find('\n'));
}

// What cannot be read is taken for a kill.
uint64_t parse_signals(std::string_view hex_set) {
  uint64_t signals = kKill;
  std::from_chars(hex_set.data(), hex_set.data() + hex_set.size(), signals, 16);
  return signals;
}

using Activity = ProcessState::Activity;

// A large process can run for seconds while it dies: then it dumps core, or has let go of its
// memory.
Activity parse_activity(std::string_view status) {
  const uint64_t pending =
      parse_signals(field(status, "\nSigPnd:\t")) | parse_signals(field(status, "\nShdPnd:\t"));
  if ((pending & kKill) != 0 || field(status, "\nCoreDumping:\t") != "0") return Activity::kDead;
  const std::string_view state = field(status, "\nState:\t");
  if ((pending & kStop) != 0 || state.starts_with('T') || state.starts_with('t'))
    return Activity::kStopped;
  if (state.starts_with('R')) return Activity::kRunnable;
  return state.starts_with('S') || state.starts_with('D') ? Activity::kAsleep : Activity::kDead;
}

// Nothing, if the thread has ended or has another name.
std::optional<Activity> read_activity(const Fd& thread, std::string_view name) {
  Page page;
  const std::string_view status = read_file(thread, page);
  if (field(status, "Name:\t") != name) return std::nullopt;
  return parse_activity(status);
}

// Calls `visit` with each thread's open `file`, until that returns true.
// Not std::filesystem::directory_iterator, which in GCC 12 ends the process if an allocation fails.
template <typename Visit>
void visit_threads(const std::string& process, const char* file, Visit visit) {
  const std::string folder = process + "/task";
  const std::unique_ptr<DIR, int (*)(DIR*)> threads(::opendir(folder.c_str()), ::closedir);
  if (!threads) return;
  while (const dirent* entry = ::readdir(threads.get())) {
    if (entry->d_name[0] == '.') continue;
    if (visit(open_file(fmt::format("{}/{}/{}", folder, entry->d_name, file)))) return;
  }
}

// Any thread may be the one that has taken a stop, which the others then show only once they get a
// core. Any may also hold a lock that the others wait for.
Activity read_activity_of_all(const std::string& process) {
  Activity all = Activity::kAsleep;
  visit_threads(process, "stat", [&](const Fd& file) {
    Page page;
    const std::string_view stat = read_file(file, page);
    const std::string_view after_name = stat.substr(std::min(stat.rfind(')'), stat.size()));
    if (after_name.starts_with(") R")) all = Activity::kRunnable;
    if (after_name.starts_with(") T")) all = Activity::kStopped;
    return all == Activity::kStopped;
  });
  return all;
}

}  // namespace

bool ProcessName::has_ended() const {
  if (folder < 0) return ::kill(pid, 0) != 0 && errno == ESRCH;
  // Not ENOENT, which a /proc with `hidepid` also says of the living.
  struct stat facts {};
  return ::fstatat(folder, "status", &facts, 0) != 0 && errno == ESRCH;
}

std::string ProcessName::path() const {
  return folder < 0 ? fmt::format("/proc/{}", pid) : fmt::format("/proc/thread-self/fd/{}", folder);
}

ProcessState::ProcessState(ProcessName name, std::string_view thread_name)
    : folder_(name.path()), thread_name_(thread_name), process_(open_file(folder_ + "/status")) {
  find_thread();
}

ProcessState::Activity ProcessState::find_thread() const {
  Activity found = Activity::kDead;
  visit_threads(folder_, "status", [&](Fd thread) {
    const std::optional<Activity> activity = read_activity(thread, thread_name_);
    if (!activity) return false;
    thread_ = std::move(thread);
    found = *activity;
    return found != Activity::kDead;
  });
  return found;
}

ProcessState::Activity ProcessState::activity() const {
  Page page;
  const std::string_view status = read_file(process_, page);
  const Activity main = parse_activity(status);
  Activity named = read_activity(thread_, thread_name_).value_or(Activity::kDead);
  // After a rejoin two threads have the name, until the first ends with the old communicator.
  if (named == Activity::kDead && main != Activity::kDead) named = find_thread();
  if (std::min(main, named) <= Activity::kStopped) return std::min(main, named);
  if (field(status, "\nThreads:\t") == "2") return std::max(main, named);
  const Activity all = read_activity_of_all(folder_);
  return all == Activity::kStopped ? all : std::max({main, named, all});
}

}  // namespace lc::runtime
