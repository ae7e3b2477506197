#include "base/exported_fd.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/error.hpp"
#include "base/folder.hpp"
#include "base/hash.hpp"

namespace lc {

namespace {

// Those of one device differ in few bytes, which keeps the tables of a start short.
uint64_t id_of(const struct stat& facts) { return mix(facts.st_dev, 1) + facts.st_ino; }

std::string path_of(pid_t owner, ExportedFd exported) {
  return fmt::format("{}/fd/{}", proc_folder(owner), exported.number);
}

}  // namespace

ExportedFd export_fd(const Fd& file) {
  struct stat facts {};
  if (::fstat(file.get(), &facts) != 0) throw_errno(LC_ERR_RESOURCE, "identify a shared file");
  return {file.get(), id_of(facts)};
}

Fd import_fd(pid_t owner, ExportedFd exported) {
  const std::string path = path_of(owner, exported);
  Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  if (!file) throw_errno(LC_ERR_RESOURCE, "open " + path + ", which another local rank shares");
  if (export_fd(file).file_id != exported.file_id)
    throw Error(LC_ERR_RESOURCE, "another local rank no longer shares " + path);
  return file;
}

bool still_exports(pid_t owner, ExportedFd exported) {
  struct stat facts {};
  return ::stat(path_of(owner, exported).c_str(), &facts) == 0 && id_of(facts) == exported.file_id;
}

}  // namespace lc
