#include "launch/process_table.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/environment.hpp"
#include "base/folder.hpp"
#include "bootstrap/stage.hpp"
#include "launch/child_process.hpp"

namespace lc::launch {
namespace {

// The file may be on a server that hangs, so this asks only for what the kernel has at hand.
std::optional<Pipe> pipe_at(const std::string& path) {
  struct statx file {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) != 0 ||
      !S_ISFIFO(file.stx_mode)) {
    return std::nullopt;
  }
  return Pipe{file.stx_dev_major, file.stx_dev_minor, file.stx_ino};
}

}  // namespace

ProcessTable::ProcessTable() {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    const auto pid = parse_number<pid_t>(entry.path().filename().native());
    std::string line;
    if (!pid || !std::getline(std::ifstream(entry.path() / "stat"), line, '\0')) continue;
    // "PID (NAME) STATE PARENT ...", where the name may hold anything. The start is field 22.
    Process& process = processes_[*pid];
    pid_t parent = 0;
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    fields >> process.state >> parent;
    for (int field = 5; field < 20; ++field) fields >> line;
    int threads = 0;
    fields >> threads >> line >> process.started_ticks;
    if (process.state == 'Z' && threads > 1) process.state = 'S';  // Only the first has ended.
    children_.emplace(parent, *pid);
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

bool ProcessTable::stopped_within(pid_t ancestor) const {
  const auto stopped = [&](pid_t pid) {
    return processes_.contains(pid) && processes_.at(pid).state == 'T';
  };
  return stopped(ancestor) || std::ranges::any_of(descendants(ancestor), stopped);
}

std::string name_of(pid_t pid) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", pid)), name);
  return name;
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

Pipe pipe_of(const struct stat& file) {
  return {major(file.st_dev), minor(file.st_dev), file.st_ino};
}

std::optional<Pipe> input_pipe_of(pid_t pid) { return pipe_at(proc_folder(pid) + "/fd/0"); }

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
  std::ifstream status(proc_folder(pid) + "/status");
  uint64_t handled = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("SigBlk:") || line.starts_with("SigIgn:") || line.starts_with("SigCgt:"))
      handled |= std::stoull(line.substr(line.find(':') + 1), nullptr, 16);
  }
  return (handled >> (signal - 1) & 1) == 0;
}

}  // namespace lc::launch
