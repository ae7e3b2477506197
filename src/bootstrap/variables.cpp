#include "bootstrap/variables.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <climits>
#include <fstream>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/messages.hpp"

namespace lc::bootstrap {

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
  struct stat status {};
  if (::fstat(fd, &status) != 0 || !S_ISSOCK(status.st_mode)) {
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
  const std::string ours(1, kVersion);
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

}  // namespace lc::bootstrap
