#include "launch/rank_input.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/inotify.h>

#include <algorithm>

#include "base/folder.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {
namespace {

// By opening the file anew, since the ranks that live on share the old offset.
bool go_back(int fd, off_t offset) {
  if (::lseek(fd, 0, SEEK_CUR) == offset) return true;
  const Fd file(
      ::open(fmt::format("/proc/self/fd/{}", fd).c_str(), ::fcntl(fd, F_GETFL) | O_CLOEXEC));
  return file && ::lseek(file.get(), offset, SEEK_SET) == offset && ::dup2(file.get(), fd) == fd;
}

std::filesystem::file_time_type time_of_last_write(int fd) {
  std::error_code ignored;
  return std::filesystem::last_write_time(fmt::format("/proc/self/fd/{}", fd), ignored);
}

std::string describe_long_input() {
  return fmt::format("it has read over {} MiB of piped input", InputReplay::kMaxKeptBytes / kMiB);
}

}  // namespace

RankInput::RankInput(bool may_restart, std::span<const std::string> command) {
  if (!may_restart) return;
  watch_other_pipes();
  named_pipes_.emplace(command);
  for (const std::string& path : named_pipes_->in_working_folder())
    watch(path, path, IN_ACCESS | IN_CLOSE_NOWRITE);
  note_other_files();
  struct stat input {};
  ::fstat(STDIN_FILENO, &input);
  if (S_ISFIFO(input.st_mode) || S_ISSOCK(input.st_mode)) replay_.emplace(S_ISSOCK(input.st_mode));
}

// A pipe whose two ends we have is no input. Make hands its tokens round in one.
void RankInput::watch_other_pipes() {
  const std::vector<PipeEnd> ends = inheritable_pipes_of(::getpid());
  for (const PipeEnd& end : ends) {
    const auto writes = [&](const PipeEnd& other) {
      return other.pipe == end.pipe && other.writes;
    };
    if (end.fd == STDIN_FILENO || std::ranges::any_of(ends, writes)) continue;
    watch(fmt::format("/dev/fd/{}", end.fd), end.path, IN_ACCESS);
  }
}

void RankInput::watch(const std::string& pipe, const std::string& path, uint32_t event) {
  other_pipes_.push_back(pipe);
  if (!reads_) reads_ = Fd(::inotify_init1(IN_CLOEXEC));
  sees_all_reads_ &= ::inotify_add_watch(reads_.get(), path.c_str(), event) >= 0;
}

void RankInput::note_other_files() {
  for (const std::string& number : names_in("/proc/self/fd")) {
    const int fd = std::stoi(number);
    struct stat file {};
    if (fd <= STDERR_FILENO || ::fcntl(fd, F_GETFD) != 0 || ::fstat(fd, &file) != 0 ||
        !S_ISREG(file.st_mode))
      continue;
    const off_t offset = ::lseek(fd, 0, SEEK_CUR);
    const int mode = ::fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND);
    if ((mode & O_ACCMODE) == O_WRONLY || (mode == O_RDWR && offset >= file.st_size)) continue;
    other_files_[fd] = offset;
    if (mode == O_RDWR) written_at_[fd] = time_of_last_write(fd);
  }
}

std::optional<std::string> RankInput::obstacle_to_restart(JobRank rank) {
  if (const auto pipe = named_pipes_ ? named_pipes_->find() : std::nullopt)
    return fmt::format("the pipe {} cannot be read again", *pipe);
  pollfd reads{reads_.get(), POLLIN, 0};
  if (!sees_all_reads_ || ::poll(&reads, 1, 0) != 0)
    return fmt::format("the pipe {} cannot be read again", fmt::join(other_pipes_, " or "));
  for (const auto& [fd, time] : written_at_) {  // To go back could overwrite results.
    if (time_of_last_write(fd) != time)
      return fmt::format("/dev/fd/{} is open for reading, and has been written to", fd);
  }
  if (rank == 0 && replay_ && !replay_->is_whole()) return describe_long_input();
  return std::nullopt;
}

void RankInput::prepare(JobRank rank, bool is_restart) {
  const auto refuse = [&](const std::string& reason) {
    throw Error(LC_ERR_STARTUP,
                fmt::format("rank {} cannot be restarted, since {}. Save that input in a file, and "
                            "give the job the file instead",
                            rank, reason));
  };
  if (const auto obstacle = is_restart ? obstacle_to_restart(rank) : std::nullopt)
    refuse(*obstacle);
  for (const auto& [fd, offset] : other_files_) {
    if (is_restart && !go_back(fd, offset))
      refuse(fmt::format("/dev/fd/{} cannot be opened again", fd));
  }
  if (rank != 0) return;
  if (is_restart && offset_ >= 0) ::lseek(STDIN_FILENO, offset_, SEEK_SET);
  if (replay_ && !replay_->start()) refuse(describe_long_input());
}

std::optional<std::string> RankInput::finish() {
  const std::optional<std::string> error = replay_ ? replay_->finish() : std::nullopt;
  if (!error) return std::nullopt;
  return "rank 0's standard input is cut short: " + *error;
}

}  // namespace lc::launch
