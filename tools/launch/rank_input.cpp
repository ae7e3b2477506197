#include "launch/rank_input.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/inotify.h>

namespace lc::launch {
namespace {

constexpr const char* kUseAFile = ". Save that input in a file, and give the job the file instead";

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
  return fmt::format("it has read over {} MiB of piped input{}", InputReplay::kMaxKeptBytes / kMiB,
                     kUseAFile);
}

}  // namespace

RankInput::RankInput(bool may_restart, std::span<const std::string> command) {
  if (!may_restart) return;
  const std::map<int, Inherited> inherited = inherited_descriptors();
  named_pipes_.emplace(command, inherited);
  for (const std::string& path : named_pipes_->in_its_folders())
    streams_.add("the pipe " + path, path, IN_ACCESS | IN_CLOSE_NOWRITE);
  for (const auto& [fd, kind] : inherited) provide_for(fd, kind);
}

void RankInput::provide_for(int fd, Inherited kind) {
  const std::string path = fmt::format("/dev/fd/{}", fd);
  struct stat file {};
  ::fstat(fd, &file);
  ReadWatch& watch = fd == STDIN_FILENO ? standard_input_ : streams_;
  if (fd == STDIN_FILENO && (S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode))) {
    replay_.emplace(S_ISSOCK(file.st_mode));
  } else if (kind == Inherited::kFile) {
    files_[fd] = ::lseek(fd, 0, SEEK_CUR);
    if ((::fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND)) == O_RDWR)
      written_at_[fd] = time_of_last_write(fd);
  } else if (kind == Inherited::kStream) {
    watch.add((S_ISFIFO(file.st_mode) ? "the pipe " : "the device ") + path,
              fmt::format("/proc/self/fd/{}", fd), IN_ACCESS);
  } else if (kind == Inherited::kTerminal) {
    watch.add_terminal("what was typed at the terminal", fd);
  } else if (kind == Inherited::kUnknown) {
    unknown_.push_back(fd);
  }
}

std::optional<std::string> RankInput::lasting_obstacle() const {
  if (unknown_.empty()) return std::nullopt;
  return fmt::format(
      "ranks inherit descriptor {}, which cannot be read again. If they do not need it, start the "
      "launcher with `{}<&-`",
      fmt::join(unknown_, " and "), fmt::join(unknown_, "<&- "));
}

void RankInput::observe(const std::vector<pid_t>& processes) {
  if (named_pipes_) named_pipes_->observe(processes);
  for (ReadWatch* watch : {&standard_input_, &streams_}) watch->poll_read();
}

std::optional<std::string> RankInput::obstacle_to_restart(JobRank rank) {
  if (!unknown_.empty()) return lasting_obstacle();
  if (const auto pipe = named_pipes_ ? named_pipes_->find() : std::nullopt)
    return fmt::format("the pipe {} cannot be read again{}", *pipe, kUseAFile);
  std::optional<std::string> stream = streams_.poll_read();
  if (!stream && rank == 0) stream = standard_input_.poll_read();
  if (stream) return fmt::format("{} cannot be read again{}", *stream, kUseAFile);
  for (const auto& [fd, time] : written_at_) {  // To go back could overwrite results.
    if (time_of_last_write(fd) != time)
      return fmt::format("/dev/fd/{} is open for reading, and has been written to", fd);
  }
  if (rank == 0 && replay_ && !replay_->is_whole()) return describe_long_input();
  return std::nullopt;
}

void RankInput::prepare(JobRank rank, bool is_restart) {
  const auto refuse = [&](const std::string& reason) {
    throw Error(LC_ERR_STARTUP, fmt::format("rank {} cannot be restarted, since {}", rank, reason));
  };
  if (const auto obstacle = is_restart ? obstacle_to_restart(rank) : std::nullopt)
    refuse(*obstacle);
  for (const auto& [fd, offset] : files_) {
    if (is_restart && fd != STDIN_FILENO && !go_back(fd, offset))
      refuse(fmt::format("/dev/fd/{} cannot be opened again", fd));
  }
  if (rank != 0) return;
  if (is_restart && files_.contains(STDIN_FILENO))
    ::lseek(STDIN_FILENO, files_.at(STDIN_FILENO), SEEK_SET);
  if (replay_ && !replay_->start()) refuse(describe_long_input());
}

std::optional<std::string> RankInput::finish() {
  const std::optional<std::string> error = replay_ ? replay_->finish() : std::nullopt;
  if (!error) return std::nullopt;
  return "rank 0's standard input is cut short: " + *error;
}

}  // namespace lc::launch
