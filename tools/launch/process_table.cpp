#include "launch/process_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/environment.hpp"

namespace lc::launch {

ProcessTable::ProcessTable() {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    const auto pid = parse_number<pid_t>(entry.path().filename().native());
    std::string line;
    if (!pid || !std::getline(std::ifstream(entry.path() / "stat"), line, '\0')) continue;
    // "PID (NAME) STATE PARENT ...", where the name may hold anything.
    char state = 0;
    pid_t parent = 0;
    std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> parent;
    states_[*pid] = state;
    children_.emplace(parent, *pid);
  }
}

std::vector<pid_t> ProcessTable::descendants(pid_t ancestor) const {
  std::vector<pid_t> found = {ancestor};
  // The second condition ends the cycle that a number reused during the scan could make.
  for (size_t i = 0; i < found.size() && i <= states_.size(); ++i) {
    const auto [first, last] = children_.equal_range(found[i]);
    for (auto child = first; child != last; ++child) found.push_back(child->second);
  }
  std::erase(found, ancestor);
  return found;
}

bool ProcessTable::stopped_within(pid_t ancestor) const {
  const auto stopped = [&](pid_t pid) { return states_.contains(pid) && states_.at(pid) == 'T'; };
  return stopped(ancestor) || std::ranges::any_of(descendants(ancestor), stopped);
}

std::vector<pid_t> ProcessTable::started_with(const std::string& entry) const {
  std::vector<pid_t> found;
  for (const auto& [pid, state] : states_) {
    std::ifstream environment(fmt::format("/proc/{}/environ", pid));
    for (std::string candidate; std::getline(environment, candidate, '\0');) {
      if (candidate == entry) found.push_back(pid);
    }
  }
  return found;
}

}  // namespace lc::launch
