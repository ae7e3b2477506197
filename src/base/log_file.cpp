#include "base/log_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/exported_fd.hpp"
#include "base/limits.hpp"
#include "base/out_of_memory.hpp"

namespace lc {
namespace {

std::atomic<bool> has_untold_loss = false;
std::atomic<pid_t> process_with_unknown_loss = 0;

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

// A rank of another user or process namespace has only the descriptor that it has inherited, and
// one whose wrapper closes descriptors has only the launcher's.
Fd open_launchers_losses() {
  std::istringstream address(environment_value(LogLosses::kVariable).value_or(""));
  pid_t launcher = 0;
  ExportedFd file;
  address >> launcher >> file.number >> file.file_id;
  if (!address) return {};
  if (still_exports(::getpid(), file)) return import_fd(::getpid(), file);
  return still_exports(launcher, file) ? import_fd(launcher, file) : Fd();
}

}  // namespace

LogLosses::LogLosses() : file_(::memfd_create("log-losses", MFD_CLOEXEC)) {}

std::string LogLosses::address() const {
  const ExportedFd file = export_fd(file_);
  return fmt::format("{} {} {}", ::getpid(), file.number, file.file_id);
}

bool LogLosses::any() const { return ::lseek(file_.get(), 0, SEEK_END) > 0; }

bool LogLosses::take_untold() { return has_untold_loss.exchange(false); }

bool LogLosses::any_unknown_to_launcher() { return process_with_unknown_loss == ::getpid(); }

std::string LogFolder::path_of(std::string_view file) const {
  return std::filesystem::path(named) / ours / file;
}

Fd open_log_folder(const std::string& path) {
  if_memory_allows([&] { std::filesystem::create_directories(path); });
  return Fd(::open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

// Tells of a file that is cut short, once.
class LogFile::Loss {
 public:
  explicit Loss(std::string path) : path_(std::move(path)) {}
  const std::string& path() const { return path_; }

  void report(const char* reason) noexcept {
    if (reported_.exchange(true)) return;
    if (!launchers_ || !write_all(launchers_.get(), "!")) {
      has_untold_loss = true;
      process_with_unknown_loss = ::getpid();
    }
    retry_on_bad_alloc([&] {
      print_to_stderr(
          fmt::format("latecomer: cannot write {}, which is cut short: {}\n", path_, reason));
    });
  }

 private:
  const std::string path_;
  const Fd launchers_ = open_launchers_losses();  // If there is one within reach.
  std::atomic<bool> reported_ = false;
};

// All that touches the disk.
class LogFile::Output {
 public:
  Output(const LogFolder& folder, std::string name, std::shared_ptr<Loss> loss)
      : folder_(std::filesystem::path(folder.named) / folder.ours),
        name_(std::move(name)),
        loss_(std::move(loss)) {}
  Output(const Output&) = delete;
  ~Output() {
    if (fd_ < 0) return;
    note_owned(fd_, false);
    if (::close(fd_) != 0) loss_->report(std::strerror(errno));
  }

  bool try_write(std::string_view text) { return (fd_ >= 0 || open()) && write_all(fd_, text); }
  void write(std::string_view text) {
    if (failed_ || try_write(text)) return;
    failed_ = true;
    loss_->report(std::strerror(errno));
  }

 private:
  bool open() {
    const Fd folder = open_log_folder(folder_);
    if (!folder) return false;
    ::unlinkat(folder.get(), name_.c_str(), 0);
    fd_ = ::openat(folder.get(), name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
    note_owned(fd_, true);
    return fd_ >= 0;
  }

  const std::string folder_;  // The user's own ends in a slash, and so is followed.
  const std::string name_;
  std::shared_ptr<Loss> loss_;
  int fd_ = -1;
  bool failed_ = false;
};

LogFile::LogFile(const LogFolder& folder, std::string name, std::string_view head, Need need,
                 std::string end_mark)
    : loss_(std::make_shared<Loss>(folder.path_of(name))) {
  auto output = std::make_shared<Output>(folder, std::move(name), loss_);
  if (need == Need::kRequired && !output->try_write(head))
    throw_errno(LC_ERR_RESOURCE, "write " + loss_->path());
  spool_ = &Spool::open([output = std::move(output)](auto text) { output->write(text); },
                        std::move(end_mark));
  if (need == Need::kRequired) return;
  write(head);
  flush();
}

LogFile::~LogFile() {
  if (spool_->close(closing_wait_)) return;
  if_memory_allows([&] {
    print_to_stderr(fmt::format(
        "latecomer: warning: {} is not yet written. It is cut short if this process is killed\n",
        loss_->path()));
  });
}

void LogFile::write(std::string_view text) {
  std::unique_lock lock(mutex_);
  if (overflowed_ || spool_->write(text)) return;
  overflowed_ = true;
  lock.unlock();
  loss_->report("the disk is too far behind");
}

}  // namespace lc
