#include "launch/named_pipes.hpp"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/clock.hpp"
#include "launch/child_process.hpp"
#include "launch/command_text.hpp"

namespace lc::launch {
namespace {

namespace fs = std::filesystem;

// It takes nothing out of the pipe.
bool has_more_to_give(const Fd& pipe) {
  const Ends scratch = open_pipe();
  const ssize_t count = ::tee(pipe.get(), scratch.theirs.get(), 1, SPLICE_F_NONBLOCK);
  return count > 0 || (count < 0 && errno == EAGAIN);
}

// Then it is some other process's.
bool has_a_reader(const std::string& path) {
  return std::ranges::any_of(ProcessTable().living(), [&](pid_t pid) {
    return pid != ::getpid() && named_pipes_read_by(pid, /*may_write_too=*/false).contains(path);
  });
}

// Not where the file system keeps neither time.
bool has_been_read(const std::string& path) {
  struct statx file {};
  constexpr uint32_t kTimes = STATX_ATIME | STATX_BTIME;
  return ::statx(AT_FDCWD, path.c_str(), 0, kTimes, &file) == 0 &&
         (file.stx_mask & kTimes) == kTimes &&
         std::pair(file.stx_atime.tv_sec, file.stx_atime.tv_nsec) >
             std::pair(file.stx_btime.tv_sec, file.stx_btime.tv_nsec);
}

// A colon parts no words, which leaves out make's pipe of tokens: that is named as `fifo:PATH`.
// A word without a slash counts only after a `mkfifo` in its line, since the text may be data.
std::set<std::string> words_in(std::string_view text) {
  std::set<std::string> words;
  bool makes_pipes = false;
  for (size_t from = 0, to = 0; from < text.size(); from = to + 1) {
    to = std::min(text.find_first_of(" \t\n\"'`<>|&;,()=", from), text.size());
    const std::string_view word = text.substr(from, to - from);
    if (makes_pipes || word.find('/') != std::string_view::npos) words.emplace(word);
    makes_pipes = (makes_pipes || word.ends_with("mkfifo")) && text.substr(to, 1) != "\n";
  }
  return words;
}

}  // namespace

NamedPipes::NamedPipes(std::span<const std::string> command)
    : named_(words_in(text_of_command(command))) {
  for (const PipeEnd& end : inheritable_pipes_of(::getpid())) inherited_.insert(end.pipe);
  std::set<std::string> paths = named_;
  for (char* const* entry = environ; *entry != nullptr; ++entry) paths.merge(words_in(*entry));
  std::erase_if(paths, [](const std::string& word) { return word.find('/') == std::string::npos; });
  named_.insert(paths.begin(), paths.end());
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(".", ignored)) {
    if (entry.is_fifo(ignored)) paths.insert(entry.path());
  }
  for (const std::string& path : pipes_among(paths)) {
    if (!closings_) closings_ = Fd(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
    watched_[::inotify_add_watch(closings_.get(), path.c_str(), IN_CLOSE_NOWRITE)] = path;
  }
}

std::set<std::string> NamedPipes::pipes_among(const std::set<std::string>& paths) const {
  std::set<std::string> pipes;
  std::error_code gone;
  for (const std::string& path : paths) {
    if (is_a_ranks_own(path)) pipes.insert(fs::canonical(path, gone));
  }
  return pipes;
}

void NamedPipes::note_closings() {
  for (inotify_event event{}; ::read(closings_.get(), &event, sizeof event) > 0;)
    closed_.insert(watched_[event.wd]);
  // One search serves all ranks that fail together, since a script can be long.
  if (monotonic_now() >= search_lasts_until_) {
    const Time began_at = monotonic_now();
    unwatched_ = pipes_among(named_);
    for (const auto& [number, path] : watched_) unwatched_.erase(path);
    search_lasts_until_ = monotonic_now() + 4 * (monotonic_now() - began_at);
  }
  std::ranges::copy_if(unwatched_, std::inserter(closed_, closed_.end()), has_been_read);
}

bool NamedPipes::is_a_ranks_own(const std::string& path) const {
  const std::optional<Pipe> pipe = pipe_at(path);
  return pipe && !inherited_.contains(*pipe);
}

void NamedPipes::observe(JobRank rank, const std::vector<pid_t>& processes) {
  std::set<std::string>& seen = seen_[rank];
  for (const pid_t pid : processes) seen.merge(named_pipes_read_by(pid, /*may_write_too=*/true));
  std::erase_if(seen, [&](const std::string& path) { return !is_a_ranks_own(path); });
}

std::optional<std::string> NamedPipes::half_read_by(JobRank rank) {
  note_closings();
  std::set<std::string> suspects = seen_[rank];
  for (const std::string& path : closed_) {
    const auto has_it = [&](const auto& other) { return other.second.contains(path); };
    if (std::ranges::none_of(seen_, has_it) && !has_a_reader(path)) suspects.insert(path);
  }
  for (const std::string& path : suspects) {
    if (!is_a_ranks_own(path)) continue;
    Fd pipe(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!has_more_to_give(pipe)) continue;
    // That has let in any writer which was waiting for a reader, and it may be another's.
    if (!seen_[rank].contains(path)) kept_open_.push_back(std::move(pipe));
    return path;
  }
  return std::nullopt;
}

}  // namespace lc::launch
