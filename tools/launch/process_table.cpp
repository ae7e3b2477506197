#include "launch/process_table.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/environment.hpp"
#include "base/folder.hpp"
#include "bootstrap/stage.hpp"
#include "launch/child_process.hpp"

namespace lc::launch {
namespace {

// The union of the masks that follow `labels` in a file of /proc.
uint64_t bits_after(std::initializer_list<std::string_view> labels, const std::string& path,
                    int base) {
  std::ifstream file(path);
  uint64_t bits = 0;
  for (std::string line; std::getline(file, line);) {
    for (const std::string_view label : labels) {
      if (line.starts_with(label)) bits |= std::stoull(line.substr(label.size()), nullptr, base);
    }
  }
  return bits;
}

// /proc/PID/stat, by the numbers of proc(5): "PID (NAME) STATE ...", where the name may hold
// anything.
class Stat {
 public:
  enum Field {
    kState = 3,
    kParent = 4,
    kFlags = 9,
    kChildrensFaults = 11,
    kThreads = 20,
    kStart = 22,
    kExitStatus = 52
  };

  explicit Stat(pid_t pid) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0');
    std::istringstream words(line.substr(line.rfind(')') + 1));
    while (words >> line) fields_.push_back(line);
  }

  bool exists() const { return fields_.size() > kExitStatus - kState; }
  char state() const { return fields_[0][0]; }
  uint64_t operator[](Field field) const {
    return parse_number<uint64_t>(fields_[field - kState]).value_or(0);
  }

 private:
  std::vector<std::string> fields_;
};

}  // namespace

ProcessTable::ProcessTable() {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    const auto pid = parse_number<pid_t>(entry.path().filename().native());
    if (!pid) continue;
    const Stat stat(*pid);
    if (!stat.exists()) continue;
    const bool only_first_thread_ended = stat.state() == 'Z' && stat[Stat::kThreads] > 1;
    processes_[*pid] = {only_first_thread_ended ? 'S' : stat.state(), stat[Stat::kStart]};
    children_.emplace(stat[Stat::kParent], *pid);
  }
}

std::vector<pid_t> ProcessTable::living() const {
  std::vector<pid_t> found;
  for (const auto& [pid, process] : processes_) {
    if (process.state != 'Z') found.push_back(pid);
  }
  return found;
}

std::vector<pid_t> ProcessTable::descendants(pid_t ancestor,
                                             const std::set<Identity>& spared) const {
  std::vector<pid_t> found = {ancestor};
  // The second condition ends the cycle that a number reused during the scan could make.
  for (size_t i = 0; i < found.size() && i <= processes_.size(); ++i) {
    const auto [first, last] = children_.equal_range(found[i]);
    for (auto child = first; child != last; ++child) {
      if (!spared.contains(identity(child->second))) found.push_back(child->second);
    }
  }
  std::erase(found, ancestor);
  return found;
}

bool ProcessTable::is_held_up_by_a_stop(pid_t rank) const {
  if (!contains(rank)) return false;
  if (processes_.at(rank).state == 'T') return true;
  std::set<Identity> stopped;
  for (const pid_t pid : descendants(rank)) {
    if (processes_.at(pid).state != 'T') continue;
    if (has_called_lc_init(pid)) return true;
    stopped.insert(identity(pid));
  }
  const auto works = [&](pid_t pid) {
    const char state = processes_.at(pid).state;
    return state == 'R' || state == 'D' || has_called_lc_init(pid) ||
           (state != 'Z' && !children_.contains(pid) && !reads_a_pipe(pid));
  };
  return !stopped.empty() && !works(rank) &&
         std::ranges::none_of(descendants(rank, stopped), works);
}

std::string name_of(pid_t pid) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", pid)), name);
  return name;
}

std::string program_of(pid_t pid) {
  std::error_code gone;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), gone).filename();
}

pid_t parent_of(pid_t pid) {
  const Stat stat(pid);
  return stat.exists() ? static_cast<pid_t>(stat[Stat::kParent]) : 0;
}

bool ignores(pid_t pid, int signal) {
  return (bits_after({"SigIgn:"}, proc_folder(pid) + "/status", 16) >> (signal - 1) & 1) != 0;
}

bool blocks(pid_t pid, int signal) {
  return (bits_after({"SigBlk:"}, proc_folder(pid) + "/status", 16) >> (signal - 1) & 1) != 0;
}

// Beside its input, only named pipes count: programs use the others for their own ends.
bool reads_a_pipe(pid_t pid, const std::set<Pipe>& apart_from) {
  const std::optional<Pipe> ours = input_pipe_of(::getpid());
  const std::string folder = proc_folder(pid) + "/fd/";
  return std::ranges::any_of(names_in(folder), [&](const std::string& number) {
    const std::string link = folder + number;
    const std::optional<Pipe> pipe = pipe_at(link);
    if (!pipe || pipe == ours || apart_from.contains(*pipe)) return false;
    struct stat file {};
    std::error_code gone;
    return number == "0" || (std::filesystem::read_symlink(link, gone).is_absolute() &&
                             ::lstat(link.c_str(), &file) == 0 && (file.st_mode & S_IWUSR) == 0);
  });
}

std::map<std::string, std::string> named_pipes_read_by(pid_t pid) {
  const std::string folder = proc_folder(pid) + "/fd/";
  std::map<std::string, std::string> paths;
  for (const std::string& number : names_in(folder)) {
    const std::string link = folder + number;
    struct stat file {};
    if (!pipe_at(link) || ::lstat(link.c_str(), &file) != 0 || (file.st_mode & S_IRUSR) == 0)
      continue;
    std::error_code gone;
    if (const auto path = std::filesystem::read_symlink(link, gone); path.is_absolute())
      paths[link] = path;
  }
  return paths;
}

Pipe pipe_of(const struct stat& file) {
  return {major(file.st_dev), minor(file.st_dev), file.st_ino};
}

// The file may be on a server that hangs, so this asks only for what the kernel has at hand.
std::optional<Pipe> pipe_at(const std::string& path) {
  struct statx file {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) != 0 ||
      !S_ISFIFO(file.stx_mode)) {
    return std::nullopt;
  }
  return Pipe{file.stx_dev_major, file.stx_dev_minor, file.stx_ino};
}

std::optional<Pipe> input_pipe_of(pid_t pid) { return pipe_at(proc_folder(pid) + "/fd/0"); }

std::vector<PipeEnd> inheritable_pipes_of(pid_t pid) {
  const std::string folder = proc_folder(pid);
  std::vector<PipeEnd> ends;
  for (const std::string& number : names_in(folder + "/fd")) {
    const std::string path = fmt::format("{}/fd/{}", folder, number);
    const std::optional<Pipe> pipe = pipe_at(path);
    if (!pipe) continue;
    const uint64_t flags = bits_after({"flags:"}, fmt::format("{}/fdinfo/{}", folder, number), 8);
    if ((flags & (O_CLOEXEC | O_ASYNC)) == 0)
      ends.push_back({std::stoi(number), path, *pipe, (flags & O_ACCMODE) != O_RDONLY});
  }
  return ends;
}

bool feeds(pid_t parent, pid_t child) {
  const std::optional<Pipe> input = input_pipe_of(child);
  return std::ranges::any_of(inheritable_pipes_of(parent),
                             [&](const PipeEnd& end) { return end.writes && end.pipe == input; });
}

// The reader's end counts too, since the writer's may be closed on exec.
void signal_together(const std::vector<pid_t>& processes, int number) {
  std::map<Pipe, Fd> kept_open;
  for (const pid_t pid : processes) {
    for (const PipeEnd& end : inheritable_pipes_of(pid)) {
      // A named pipe's reader may be waiting for its first writer.
      std::error_code gone;
      if (end.writes || !std::filesystem::read_symlink(end.path, gone).is_absolute())
        kept_open[end.pipe] = Fd(::open(end.path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    }
  }
  std::vector<pid_t> in_turn = processes;  // A socket cannot be kept open so.
  std::stable_partition(in_turn.begin(), in_turn.end(), [](pid_t pid) {
    std::error_code gone;
    return std::filesystem::read_symlink(proc_folder(pid) + "/fd/0", gone)
        .native()
        .starts_with("socket:");
  });
  for (const pid_t pid : in_turn) ::kill(pid, number);
}

std::vector<pid_t> children_of(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", pid));
  return {std::istream_iterator<pid_t>(file), {}};
}

bool is_a_mere_fork(pid_t pid) { return bootstrap::is_a_mere_fork(std::to_string(pid)); }

ProcessTable::Identity identity_of(pid_t pid) {
  const Stat stat(pid);
  return {pid, stat.exists() ? stat[Stat::kStart] : 0};
}

bool has_called_lc_init(pid_t pid) {
  const std::string mark = fmt::format("/memfd:{}", bootstrap::kProgramMark);
  const std::string folder = proc_folder(pid) + "/fd/";
  return std::ranges::any_of(names_in(folder), [&](const std::string& number) {
    std::error_code gone;
    const auto file = std::filesystem::read_symlink(folder + number, gone);
    return file.native().starts_with(mark) || file.native().starts_with("/memfd:latecomer-heap");
  });
}

bool would_die_of(pid_t pid, int signal) {
  const std::string status = proc_folder(pid) + "/status";
  const uint64_t handled = bits_after({"SigBlk:", "SigIgn:", "SigCgt:"}, status, 16);
  return (handled >> (signal - 1) & 1) == 0;
}

bool has_a_signal_pending(pid_t pid) {
  const uint64_t pending = bits_after({"ShdPnd:"}, proc_folder(pid) + "/status", 16);
  return (pending & ~(uint64_t{1} << (SIGCHLD - 1))) != 0;
}

bool has_succeeded_after_children(pid_t pid) {
  constexpr uint64_t kExiting = 4;  // The kernel's PF_EXITING, which is of the first thread only.
  if (!names_in(proc_folder(pid) + "/fd").empty()) return false;
  const Stat stat(pid);
  return stat.exists() && (stat[Stat::kFlags] & kExiting) != 0 && stat[Stat::kExitStatus] == 0 &&
         stat[Stat::kChildrensFaults] > 0;
}

}  // namespace lc::launch
