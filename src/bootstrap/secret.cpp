#include "bootstrap/secret.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <filesystem>
#include <system_error>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/fd.hpp"
#include "bootstrap/job_name.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

using Path = std::filesystem::path;

[[noreturn]] void refuse(const std::string& reason) {
  throw Error(
      LC_ERR_STARTUP,
      fmt::format("this job needs a secret to keep others out, but {}. Let XDG_STATE_HOME "
                  "name a folder that all machines share. Or run `openssl rand -hex 32` once, and "
                  "set LATECOMER_SECRET to that on every machine, but not before srun or sbatch, "
                  "which send variables in the clear",
                  reason));
}

[[noreturn]] void refuse_for(int error, const char* action, const Path& path) {
  refuse(fmt::format("{} cannot be {}: {}", path.native(), action,
                     std::generic_category().message(error)));
}

Path secret_path() {
  // It is ATTEMPT/RANK/error.json, in a folder that torchrun has made. So such a job needs no home.
  const auto error_file = environment_value("TORCHELASTIC_ERROR_FILE");
  if (error_file && has_one_torchrun()) {
    return Path(*error_file).parent_path().parent_path() / "latecomer-secret";
  }
  return state_folder() / "secret";
}

void make_private_folders(const Path& path) {
  Path folder;
  for (const Path& part : path) {
    folder /= part;
    if (::access(folder.c_str(), F_OK) == 0) continue;
    if (::mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) refuse_for(errno, "made", folder);
  }
}

// The file gets its name only once it is whole. Of several who try at once, one succeeds and the
// others use its file: unlike `rename`, `link` replaces nothing, over NFS too.
void make_secret_file(const Path& path) {
  make_private_folders(path.parent_path());
  const std::string line = random_secret() + '\n';
  std::string draft = path.native() + ".XXXXXX";
  const Fd file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file) refuse_for(errno, "made", path);
  errno = ENOSPC;  // A short write sets none.
  const bool made = ::write(file.get(), line.data(), line.size()) == std::ssize(line) &&
                    ::fsync(file.get()) == 0 && ::link(draft.c_str(), path.c_str()) == 0;
  const int error = errno;
  ::unlink(draft.c_str());
  if (!made && error != EEXIST) refuse_for(error, "made", path);
}

std::string read_secret_file(const Path& path) {
  // Whoever made a link could choose among the user's files, and a pipe would never open.
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat status {};
  const bool is_link = !file && errno == ELOOP;
  if (!is_link && (!file || ::fstat(file.get(), &status) != 0)) refuse_for(errno, "read", path);
  const auto require = [&](bool holds, const char* flaw) {
    if (!holds) refuse(fmt::format("{0} {1}. Run `rm {0}` to get a new one", path.native(), flaw));
  };
  require(S_ISREG(status.st_mode), "is not a plain file");
  require(status.st_uid == ::geteuid(), "belongs to another user");
  require((status.st_mode & (S_IRWXG | S_IRWXO)) == 0, "is open to others (its mode must be 600)");
  std::string text(4096, '\0');
  const ssize_t bytes = ::read(file.get(), text.data(), text.size());
  if (bytes < 0) refuse_for(errno, "read", path);
  text.resize(std::min<size_t>(bytes, text.find('\n')));
  require(!text.empty(), "holds no secret");
  return text;
}

}  // namespace

std::string shared_secret(const Settings& settings) {
  if (!settings.secret.empty()) return settings.secret;
  return secret_in(secret_path());
}

std::string secret_in(const Path& path) {
  if (::access(path.c_str(), F_OK) != 0) make_secret_file(path);
  return read_secret_file(path);
}

Path state_folder() {
  if (const auto state = environment_value("XDG_STATE_HOME")) return Path(*state) / "latecomer";
  const auto home = environment_value("HOME");
  if (!home) refuse("HOME is not set, so there is no place for a file with one");
  return Path(*home) / ".local/state/latecomer";
}

std::string random_secret() { return fmt::format("{:02x}", fmt::join(net::random_key(), "")); }

}  // namespace lc::bootstrap
