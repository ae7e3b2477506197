#include "hosts/site.hpp"

#include <sodium.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/secret.hpp"
#include "hosts/remote_shell.hpp"
#include "net/auth.hpp"

namespace lc::hosts {
namespace {

// How their entries begin. The secret travels apart.
constexpr std::array kLocalVariables = {
    "HOSTNAME=",        "HOST=",    "USER=",       "LOGNAME=",    "HOME=",
    "TMPDIR=",          "DISPLAY=", "XAUTHORITY=", "KRB5CCNAME=", "XDG_RUNTIME_DIR=",
    "XDG_SESSION_",     "DBUS_",    "SSH_",        "SLURM",       "LATECOMER_INTERNAL_",
    "LATECOMER_SECRET="};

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

auto* chars(auto& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string unsealed(std::string box, const HostKeys& keys) {
  std::string secret(std::max<size_t>(box.size(), crypto_box_SEALBYTES) - crypto_box_SEALBYTES,
                     '\0');
  if (crypto_box_seal_open(chars(secret), chars(box), box.size(), keys.shown.public_key.data(),
                           keys.private_key.data()) != 0)
    throw Error(LC_ERR_STARTUP, "the remote shell has changed the job's secret");
  return secret;
}

}  // namespace

Site site_of_job(bool passes_variables) {
  Site site{.folder = working_folder(),
            .umask = ::umask(0),
            .stack_bytes = limit_of(RLIMIT_STACK).rlim_cur,
            .core_bytes = limit_of(RLIMIT_CORE).rlim_cur,
            .secret = environment_value("LATECOMER_SECRET").value_or(bootstrap::random_secret())};
  ::umask(site.umask);
  for (char* const* entry = environ; !passes_variables && *entry != nullptr; ++entry) {
    if (!is_local(*entry)) site.variables.emplace_back(*entry);
  }
  for (const char* name : kStepVariables) {
    if (const auto value = environment_value(name); value && passes_variables)
      site.variables.push_back(std::string(name) + "=" + *value);
  }
  site.variables.push_back("LATECOMER_JOB=" +
                           environment_value("LATECOMER_JOB").value_or(bootstrap::random_secret()));
  return site;
}

HostKeys::HostKeys() {
  crypto_box_seed_keypair(shown.public_key.data(), private_key.data(), net::random_key().data());
}

Site sealed(Site site, const HostKey& key) {
  std::string box(crypto_box_SEALBYTES + site.secret.size(), '\0');
  // If the key is none, the daemon will say that it cannot open the box.
  std::ignore =
      crypto_box_seal(chars(box), chars(site.secret), site.secret.size(), key.public_key.data());
  site.secret = std::move(box);
  return site;
}

void adopt(const Site& site, const HostKeys& keys) {
  if (::chdir(site.folder.c_str()) != 0)
    throw_errno(LC_ERR_STARTUP, "enter the working folder " + site.folder);
  for (const std::string& entry : site.variables) {
    const size_t equals = entry.find('=');
    ::setenv(entry.substr(0, equals).c_str(), entry.substr(equals + 1).c_str(), 1);
  }
  ::setenv("LATECOMER_SECRET", unsealed(site.secret, keys).c_str(), 1);
  ::umask(site.umask);
  set_soft_limit(RLIMIT_STACK, site.stack_bytes);
  set_soft_limit(RLIMIT_CORE, site.core_bytes);
}

}  // namespace lc::hosts
