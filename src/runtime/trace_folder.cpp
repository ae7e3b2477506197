#include "runtime/trace_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/environment.hpp"
#include "base/log_file.hpp"

namespace lc::runtime {
namespace {

// How many worlds have recorded in a folder. It is never destroyed: lc_init may run at exit.
std::atomic<uint16_t>& recordings_in(const std::string& folder) {
  static std::mutex mutex;
  static auto& counts = *new std::map<std::filesystem::path, std::atomic<uint16_t>>;
  std::error_code ignored;
  const auto path = (std::filesystem::absolute(folder, ignored) / "").lexically_normal();
  const std::lock_guard lock(mutex);
  return counts[path];
}

}  // namespace

std::string TraceFolder::name_of(uint16_t place) {
  return place == 0 ? "" : fmt::format("init-{}", place + 1);
}

TraceFolder::TraceFolder(std::string named)
    : named_(std::move(named)),
      own_worlds_(recordings_in(named_)),
      place_(own_worlds_),
      launcher_(environment_value(LogLosses::kVariable).value_or("")) {}

void TraceFolder::skip_places_of_other_processes() {
  while (!named_.empty() && place_ < UINT16_MAX && !try_to_claim()) ++place_;
}

bool TraceFolder::try_to_claim() {
  const Fd folder = open_log_folder(std::filesystem::path(named_) / name_of(place_));
  Fd claim(::openat(folder.get(), ".claim", O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  struct stat file {};
  if (::fstat(claim.get(), &file) != 0 || file.st_nlink != 1) return true;
  if (::flock(claim.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return false;
  std::array<char, 128> text{};
  const ssize_t length = ::pread(claim.get(), text.data(), text.size(), 0);
  if (length > 0 && std::string_view(text.data(), length) == launcher_) return false;
  claim_ = std::move(claim);
  return true;
}

void TraceFolder::keep(uint16_t place) const {
  own_worlds_ = place + 1;
  // If this fails, the next command takes the recording for an earlier job's, which loses nothing.
  if (claim_ && ::ftruncate(claim_.get(), 0) == 0)
    std::ignore = ::pwrite(claim_.get(), launcher_.data(), launcher_.size(), 0);
}

}  // namespace lc::runtime
