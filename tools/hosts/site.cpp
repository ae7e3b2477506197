#include "hosts/site.hpp"

#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/secret.hpp"
#include "hosts/remote_shell.hpp"

namespace lc::hosts {
namespace {

// How their entries begin.
constexpr std::array kLocalVariables = {
    "HOSTNAME=",    "HOST=",    "USER=",       "LOGNAME=",    "HOME=",
    "TMPDIR=",      "DISPLAY=", "XAUTHORITY=", "KRB5CCNAME=", "XDG_RUNTIME_DIR=",
    "XDG_SESSION_", "DBUS_",    "SSH_",        "SLURM",       "LATECOMER_INTERNAL_"};

bool is_local(std::string_view entry) {
  return std::ranges::any_of(kLocalVariables,
                             [&](const char* start) { return entry.starts_with(start); });
}

// By the name that the shell has for it, if it can: an automounter knows only that one.
std::string working_folder() {
  const std::unique_ptr<char, decltype(&std::free)> name(::get_current_dir_name(), std::free);
  if (!name) throw_errno(LC_ERR_STARTUP, "find the working folder");
  return name.get();
}

rlimit limit_of(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit;
}

void set_soft_limit(int resource, rlim_t value) {
  rlimit limit = limit_of(resource);
  limit.rlim_cur = std::min(value, limit.rlim_max);
  ::setrlimit(resource, &limit);
}

}  // namespace

Site site_of_job(bool passes_variables) {
  Site site{.folder = working_folder(),
            .umask = ::umask(0),
            .stack_bytes = limit_of(RLIMIT_STACK).rlim_cur,
            .core_bytes = limit_of(RLIMIT_CORE).rlim_cur};
  ::umask(site.umask);
  for (char* const* entry = environ; !passes_variables && *entry != nullptr; ++entry) {
    if (!is_local(*entry)) site.variables.emplace_back(*entry);
  }
  for (const char* name : kStepVariables) {
    if (const auto value = environment_value(name); value && passes_variables)
      site.variables.push_back(std::string(name) + "=" + *value);
  }
  for (const char* name : {"LATECOMER_JOB", "LATECOMER_SECRET"}) {
    site.variables.push_back(std::string(name) + "=" +
                             environment_value(name).value_or(bootstrap::random_secret()));
  }
  return site;
}

void adopt(const Site& site) {
  if (::chdir(site.folder.c_str()) != 0)
    throw_errno(LC_ERR_STARTUP, "enter the working folder " + site.folder);
  for (const std::string& entry : site.variables) {
    const size_t equals = entry.find('=');
    ::setenv(entry.substr(0, equals).c_str(), entry.substr(equals + 1).c_str(), 1);
  }
  ::umask(site.umask);
  set_soft_limit(RLIMIT_STACK, site.stack_bytes);
  set_soft_limit(RLIMIT_CORE, site.core_bytes);
}

}  // namespace lc::hosts
