#include "launch/named_pipes.hpp"

#include <fcntl.h>
#include <sys/inotify.h>

#include <algorithm>
#include <filesystem>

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

}  // namespace

NamedPipes::NamedPipes(std::span<const std::string> command) {
  for (const PipeEnd& end : inheritable_pipes_of(::getpid())) inherited_.insert(end.pipe);
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(".", ignored)) {
    if (entry.is_fifo(ignored)) watch(entry.path());
  }
  for (char* const* entry = environ; *entry != nullptr; ++entry) watch_those_named_in(*entry);
  watch_those_named_in(text_of_command(command));
}

// A colon parts no words, which leaves out make's pipe of tokens: that is named as `fifo:PATH`.
void NamedPipes::watch_those_named_in(std::string_view text) {
  for (size_t from = 0, to = 0; from < text.size(); from = to + 1) {
    to = std::min(text.find_first_of(" \t\n\"'`<>|&;,()=", from), text.size());
    const std::string word(text.substr(from, to - from));
    if (word.find('/') != std::string::npos) watch(word);
  }
}

void NamedPipes::watch(const std::string& path) {
  if (!is_a_ranks_own(path)) return;
  if (!closings_) closings_ = Fd(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  std::error_code gone;
  watched_[::inotify_add_watch(closings_.get(), path.c_str(), IN_CLOSE_NOWRITE)] =
      fs::canonical(path, gone);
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
  for (inotify_event event{}; ::read(closings_.get(), &event, sizeof event) > 0;)
    closed_.insert(watched_[event.wd]);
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
