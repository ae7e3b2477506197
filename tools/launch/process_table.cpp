#include "launch/process_table.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/environment.hpp"
#include "launch/child_process.hpp"

namespace lc::launch {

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

bool reads_a_pipe(pid_t pid) {
  struct stat input {};
  struct stat ours {};
  if (::stat(fmt::format("/proc/{}/fd/0", pid).c_str(), &input) != 0) return false;
  ::fstat(STDIN_FILENO, &ours);
  return S_ISFIFO(input.st_mode) && (input.st_dev != ours.st_dev || input.st_ino != ours.st_ino);
}

}  // namespace lc::launch
