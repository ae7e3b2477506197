#include "launch/inherited.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/major.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <regex>
#include <set>

#include "base/environment.hpp"
#include "base/folder.hpp"
#include "launch/child_process.hpp"

namespace lc::launch {
namespace {

bool is_same_file(const struct stat& file, int fd) {
  struct stat other {};
  return ::fstat(fd, &other) == 0 && other.st_dev == file.st_dev && other.st_ino == file.st_ino;
}

bool has_makes_tokens(int fd) {
  const std::regex option(fmt::format(R"(--jobserver-(auth|fds)={},\d)", fd));
  return std::regex_search(environment_value("MAKEFLAGS").value_or(""), option);
}

bool leads_to_a_launcher(int fd) {
  const std::regex names_it(fmt::format("(PMI|LATECOMER_INTERNAL_[A-Z_]+)_FD={}", fd));
  for (char* const* entry = environ; *entry != nullptr; ++entry) {
    if (std::regex_match(*entry, names_it)) return true;
  }
  return is_marked_as_a_launchers(fd);
}

// It holds no bytes. Slurm's PMIx leaves one to every task.
bool listens(int fd) {
  int does = 0;
  socklen_t bytes = sizeof does;
  return ::getsockopt(fd, SOL_SOCKET, SO_ACCEPTCONN, &does, &bytes) == 0 && does != 0;
}

// As after `3>&1`.
bool is_a_copy_of_the_output(const struct stat& file) {
  return !is_same_file(file, STDIN_FILENO) &&
         (is_same_file(file, STDOUT_FILENO) || is_same_file(file, STDERR_FILENO));
}

Inherited kind_of(int fd) {
  using enum Inherited;
  static const std::set<unsigned> kLikeNull = {3, 5, 7, 8,
                                               9};  // With zero, full, random and urandom.
  struct stat file {};
  if (::fstat(fd, &file) != 0) return kUnknown;
  const int flags = ::fcntl(fd, F_GETFL);
  const bool is_like_null = S_ISCHR(file.st_mode) && major(file.st_rdev) == MEM_MAJOR &&
                            kLikeNull.contains(minor(file.st_rdev));
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & O_PATH) != 0 || S_ISDIR(file.st_mode) ||
      is_like_null || listens(fd) || is_a_copy_of_the_output(file) || leads_to_a_launcher(fd))
    return kNoInput;
  if (S_ISFIFO(file.st_mode)) return has_makes_tokens(fd) ? kNoInput : kStream;
  if (S_ISCHR(file.st_mode)) return ::isatty(fd) != 0 ? kTerminal : kStream;
  const off_t offset = ::lseek(fd, 0, SEEK_CUR);
  if (offset < 0 || (!S_ISREG(file.st_mode) && !S_ISBLK(file.st_mode))) return kUnknown;
  const bool is_for_output = fd != STDIN_FILENO && S_ISREG(file.st_mode) &&
                             (flags & (O_ACCMODE | O_APPEND)) == O_RDWR && offset >= file.st_size;
  return is_for_output ? kNoInput : kFile;
}

}  // namespace

std::map<int, Inherited> inherited_descriptors() {
  std::map<int, Inherited> kinds;
  for (const std::string& number : names_in("/proc/self/fd")) {
    const int fd = std::stoi(number);
    if (fd != STDOUT_FILENO && fd != STDERR_FILENO && ::fcntl(fd, F_GETFD) == 0)
      kinds[fd] = kind_of(fd);
  }
  return kinds;
}

}  // namespace lc::launch
