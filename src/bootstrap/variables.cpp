#include "bootstrap/variables.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/messages.hpp"

namespace lc::bootstrap {
namespace {

// Zero if there is none, or we may not look.
pid_t parent_of(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  pid_t parent = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("PPid:\t")) parent = parse_number<pid_t>(line.substr(6)).value_or(0);
  }
  return parent;
}

bool is_socket(int fd) {
  struct stat status {};
  return ::fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode);
}

}  // namespace

uint32_t number_variable(const char* name, uint32_t first, uint32_t last) {
  const auto text = environment_value(name);
  const auto number = parse_number<uint32_t>(text.value_or(""));
  if (!number || *number < first || *number > last) {
    throw Error(LC_ERR_STARTUP, fmt::format("{} is {}, but must be a number from {} to {}", name,
                                            text.value_or("not set"), first, last));
  }
  return *number;
}

Fd socket_variable(const char* name) {
  const auto fd = static_cast<int>(number_variable(name, 0, INT_MAX));
  if (!is_socket(fd)) {
    throw Error(LC_ERR_STARTUP,
                fmt::format("the connection to the launcher ({}={}) is gone: a program that was "
                            "run in between must leave inherited descriptors open",
                            name, fd));
  }
  Fd copy(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
  if (!copy) throw_errno(LC_ERR_RESOURCE, "copy the connection to the launcher");
  return copy;
}

Fd launcher_socket(const char* name) {
  Fd socket = socket_variable(name);
  const std::string ours = std::to_string(kVersionNumber);
  if (const std::string theirs = environment_value(kVersionVariable).value_or("3 or less");
      theirs != ours) {
    throw Error(
        LC_ERR_STARTUP,
        fmt::format("`latecomer run` has version {} of start-up, but this program's library "
                    "has version {}: take both from one installation",
                    theirs, ours));
  }
  return socket;
}

std::optional<std::string> variable_at_start(pid_t pid, std::string_view name) {
  const std::string prefix = fmt::format("{}=", name);
  std::ifstream environment(fmt::format("/proc/{}/environ", pid));
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix)) return entry.substr(prefix.size());
  }
  return std::nullopt;
}

bool comes_from_outside(const char* variable, const char* sign) {
  if (!environment_value(sign)) return false;
  for (pid_t pid = ::getppid(); pid > 0; pid = parent_of(pid)) {
    if (variable_at_start(pid, variable) == environment_value(variable) &&
        variable_at_start(pid, sign) != environment_value(sign)) {
      return true;
    }
  }
  return false;
}

bool has_pmi_descriptor() {
  const auto number = environment_value("PMI_FD");
  if (!number) return false;
  const bool is_open = is_socket(parse_number<int>(*number).value_or(-1));
  return std::ranges::none_of(std::array{"PMIX_NAMESPACE", "PMI_PORT"}, [&](const char* sign) {
    return environment_value(sign) && !comes_from_outside(sign, "PMI_FD") &&
           (!is_open || comes_from_outside("PMI_FD", sign));
  });
}

}  // namespace lc::bootstrap
