#include "launch/rank_input.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/inotify.h>

#include <algorithm>

#include "launch/process_table.hpp"

namespace lc::launch {

RankInput::RankInput(bool may_restart) {
  if (!may_restart) return;
  watch_other_pipes();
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
    other_pipes_.push_back(fmt::format("/dev/fd/{}", end.fd));
    if (!reads_) reads_ = Fd(::inotify_init1(IN_CLOEXEC));
    sees_all_reads_ &= ::inotify_add_watch(reads_.get(), end.path.c_str(), IN_ACCESS) >= 0;
  }
}

void RankInput::prepare(JobRank rank, bool is_restart) {
  const auto refuse = [&](const std::string& reason) {
    throw Error(LC_ERR_STARTUP,
                fmt::format("rank {} cannot be restarted, since {}. Save that input in a file, and "
                            "give the job the file instead",
                            rank, reason));
  };
  pollfd reads{reads_.get(), POLLIN, 0};
  if (is_restart && (!sees_all_reads_ || ::poll(&reads, 1, 0) != 0))
    refuse(fmt::format("the pipe {} cannot be read again", fmt::join(other_pipes_, " or ")));
  if (rank != 0) return;
  if (is_restart && offset_ >= 0) ::lseek(STDIN_FILENO, offset_, SEEK_SET);
  if (replay_ && !replay_->start()) {
    refuse(
        fmt::format("it has read over {} MiB of piped input", InputReplay::kMaxKeptBytes / kMiB));
  }
}

std::optional<std::string> RankInput::finish() {
  const std::optional<std::string> error = replay_ ? replay_->finish() : std::nullopt;
  if (!error) return std::nullopt;
  return "rank 0's standard input is cut short: " + *error;
}

}  // namespace lc::launch
