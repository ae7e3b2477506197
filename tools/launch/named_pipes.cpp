#include "launch/named_pipes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/clock.hpp"
#include "launch/command_text.hpp"

namespace lc::launch {
namespace {

namespace fs = std::filesystem;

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

bool has_a_name(const Fd& handle) {
  struct statx file {};
  return ::statx(handle.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &file) == 0 &&
         S_ISFIFO(file.stx_mode) && file.stx_nlink > 0;
}

}  // namespace

NamedPipes::NamedPipes(std::span<const std::string> command,
                       const std::map<int, Inherited>& inherited)
    : paths_(words_in(text_of_command(command))) {
  const auto note = [](int fd, std::set<Pipe>& pipes) {
    if (const auto pipe = pipe_at(fmt::format("/proc/self/fd/{}", fd))) pipes.insert(*pipe);
  };
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) note(fd, standard_streams_);
  for (const auto& [fd, kind] : inherited) {
    if (fd != STDIN_FILENO && kind == Inherited::kStream) note(fd, watched_);
  }
  for (const std::string& word : command) folders_.insert({word, word.substr(word.find('=') + 1)});
  paths_.insert(folders_.begin(), folders_.end());
  for (char* const* entry = environ; *entry != nullptr; ++entry) paths_.merge(words_in(*entry));
}

std::vector<std::string> NamedPipes::in_its_folders() const {
  std::vector<std::string> pipes;
  for (const std::string& folder : folders_) {
    std::error_code ignored;
    for (const auto& entry : fs::directory_iterator(folder, ignored)) {
      if (entry.is_fifo(ignored) && is_a_ranks_own(entry.path())) pipes.push_back(entry.path());
    }
  }
  return pipes;
}

void NamedPipes::observe(const std::vector<pid_t>& processes) {
  std::erase_if(held_, [](const auto& each) { return !has_a_name(each.second.handle); });
  for (const pid_t pid : processes) {
    for (const auto& [link, path] : named_pipes_read_by(pid)) {
      const std::optional<Pipe> pipe = pipe_at(link);
      if (!pipe || watched_.contains(*pipe)) continue;
      standard_streams_.erase(*pipe);  // A rank reads it past the replay.
      paths_.insert(path);
      if (pipe_at(path) != pipe && !held_.contains(*pipe))
        held_[*pipe] = {path, Fd(::open(link.c_str(), O_PATH | O_CLOEXEC))};
    }
  }
}

std::optional<std::string> NamedPipes::find() {
  for (const auto& [pipe, held] : held_) {
    if (has_a_name(held.handle)) return held.path;
  }
  // One search serves all ranks that fail together, since a script can be long.
  const Time began_at = monotonic_now();
  if (began_at < none_until_) return std::nullopt;
  for (const std::string& path : paths_) {
    if (is_a_ranks_own(path)) return path;
  }
  none_until_ = monotonic_now() + 4 * (monotonic_now() - began_at);
  return std::nullopt;
}

// A script's /dev/fd/9 may lead to a pipe of ours, which has no name.
bool NamedPipes::is_a_ranks_own(const std::string& path) const {
  const std::optional<Pipe> pipe = pipe_at(path);
  std::error_code nameless;
  return pipe && !watched_.contains(*pipe) && !standard_streams_.contains(*pipe) &&
         !fs::canonical(path, nameless).empty();
}

}  // namespace lc::launch
