#include "base/log_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstring>
#include <sstream>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/exported_fd.hpp"
#include "base/limits.hpp"

namespace lc {
namespace {

bool write_all(int fd, std::string_view text) {
  while (!text.empty()) {
    // A write that crosses `ulimit -f` is only cut short, but one that begins there is a SIGXFSZ.
    if (static_cast<uint64_t>(::lseek(fd, 0, SEEK_CUR)) >= file_size_limit_bytes()) {
      errno = EFBIG;
      return false;
    }
    const ssize_t count = ::write(fd, text.data(), text.size());
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) text.remove_prefix(count);
  }
  return true;
}

Fd open_launchers_losses() {
  std::istringstream address(environment_value(LogLosses::kVariable).value_or(""));
  pid_t launcher = 0;
  ExportedFd file;
  address >> launcher >> file.number >> file.file_id;
  return address && still_exports(launcher, file) ? import_fd(launcher, file) : Fd();
}

}  // namespace

LogLosses::LogLosses() : file_(::memfd_create("log-losses", MFD_CLOEXEC)) {}

std::string LogLosses::address() const {
  const ExportedFd file = export_fd(file_);
  return fmt::format("{} {} {}", ::getpid(), file.number, file.file_id);
}

bool LogLosses::any() const { return ::lseek(file_.get(), 0, SEEK_END) > 0; }

// `exit` writes out the last rows of a stream that is still open, and would not say if that failed.
// So the stream's writes are our own.
LogFile::LogFile(std::string path, std::string_view head, Need need)
    : path_(std::move(path)), losses_(open_launchers_losses()) {
  ::unlink(path_.c_str());
  fd_ = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
  const auto write_out = [](void* self, const char* text, size_t bytes) -> ssize_t {
    auto& file = *static_cast<LogFile*>(self);
    if (!file.failed_ && !write_all(file.fd_, {text, bytes})) file.fail();
    return bytes;
  };
  const bool begun = fd_ >= 0 && write_all(fd_, head);
  if (!begun && need == Need::kOptional) fail();
  if (begun || failed_) file_ = ::fopencookie(this, "w", {.write = write_out});
  if (file_ == nullptr) {
    const int error = errno;
    if (fd_ >= 0) ::close(fd_);
    errno = error;
    throw_errno(LC_ERR_RESOURCE, "write " + path_);
  }
  if (fd_ >= 0) note_owned(fd_, true);
}

LogFile::~LogFile() {
  std::fclose(file_);
  if (fd_ < 0) return;
  note_owned(fd_, false);
  if (::close(fd_) != 0) fail();
}

void LogFile::write(std::string_view text) { std::fwrite(text.data(), 1, text.size(), file_); }

void LogFile::flush() { std::fflush(file_); }

void LogFile::fail() {
  if (failed_.exchange(true)) return;
  std::fprintf(stderr, "latecomer: cannot write %s, which is cut short: %s\n", path_.c_str(),
               ::strerrordesc_np(errno));
  if (losses_) write_all(losses_.get(), "!");
}

}  // namespace lc
