#include "launch/named_pipes.hpp"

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

}  // namespace

NamedPipes::NamedPipes(std::span<const std::string> command)
    : paths_(words_in(text_of_command(command))) {
  for (const PipeEnd& end : inheritable_pipes_of(::getpid())) inherited_.insert(end.pipe);
  for (const std::string& word : command) paths_.insert({word, word.substr(word.find('=') + 1)});
  for (char* const* entry = environ; *entry != nullptr; ++entry) paths_.merge(words_in(*entry));
}

std::vector<std::string> NamedPipes::in_working_folder() const {
  std::vector<std::string> pipes;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(".", ignored)) {
    if (entry.is_fifo(ignored) && is_a_ranks_own(entry.path())) pipes.push_back(entry.path());
  }
  return pipes;
}

void NamedPipes::observe(const std::vector<pid_t>& processes) {
  for (const pid_t pid : processes) paths_.merge(named_pipes_read_by(pid));
}

std::optional<std::string> NamedPipes::find() {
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
  return pipe && !inherited_.contains(*pipe) && !fs::canonical(path, nameless).empty();
}

}  // namespace lc::launch
