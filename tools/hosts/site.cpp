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

constexpr size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr size_t kSealBytes = kNonceBytes + crypto_secretbox_MACBYTES;

unsigned char* chars(auto& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

std::optional<net::JobKey> key_of_home() {
  try {
    return net::derive_key(net::key_from_secret(bootstrap::shared_secret({})), "site");
  } catch (const Error&) {
    return std::nullopt;  // A job under --hosts needs no home.
  }
}

std::optional<std::string> unsealed(std::string box) {
  std::optional<net::JobKey> key = key_of_home();
  if (!key || box.size() < kSealBytes) return std::nullopt;
  std::string secret(box.size() - kSealBytes, '\0');
  if (crypto_secretbox_open_easy(chars(secret), chars(box) + kNonceBytes, box.size() - kNonceBytes,
                                 chars(box), chars(*key)) != 0)
    return std::nullopt;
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

Site sealed(Site site) {
  std::optional<net::JobKey> key = key_of_home();
  if (!key) return site;
  std::string box(kSealBytes + site.secret.size(), '\0');
  randombytes_buf(box.data(), kNonceBytes);
  crypto_secretbox_easy(chars(box) + kNonceBytes, chars(site.secret), site.secret.size(),
                        chars(box), chars(*key));
  site.secret = std::move(box);
  site.is_sealed = true;
  return site;
}

bool adopt(const Site& site) {
  const std::optional<std::string> secret = site.is_sealed ? unsealed(site.secret) : site.secret;
  if (!secret) return false;
  if (::chdir(site.folder.c_str()) != 0)
    throw_errno(LC_ERR_STARTUP, "enter the working folder " + site.folder);
  for (const std::string& entry : site.variables) {
    const size_t equals = entry.find('=');
    ::setenv(entry.substr(0, equals).c_str(), entry.substr(equals + 1).c_str(), 1);
  }
  ::setenv("LATECOMER_SECRET", secret->c_str(), 1);
  ::umask(site.umask);
  set_soft_limit(RLIMIT_STACK, site.stack_bytes);
  set_soft_limit(RLIMIT_CORE, site.core_bytes);
  return true;
}

}  // namespace lc::hosts
