#include "launch/output_relay.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <system_error>

#include "bootstrap/change_watcher.hpp"

namespace lc::launch {
namespace {

constexpr size_t kChunkBytes = 64 * kKiB;  // A pipe's capacity.
// A longer line is passed on in parts. It leaves room for a label from an earlier relay.
constexpr size_t kLongestLineBytes = 4 * kMiB + kKiB;
constexpr const char* kLineEnds = "\n\r";

bool write_all(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(fd, text.data(), text.size());
    if (count >= 0) {
      text.remove_prefix(count);
    } else if (errno == EAGAIN) {
      bootstrap::await_events({fd}, POLLOUT, kNever);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

Fd OutputRelay::open(int stream, std::string label) {
  Ends pipe = open_pipe();
  sources_.push_back({std::move(pipe.ours), pipe.theirs.get(), stream, std::move(label)});
  return std::move(pipe.theirs);
}

void OutputRelay::start() {
  struct stat output {};
  struct stat errors {};
  is_one_file_ = ::fstat(STDOUT_FILENO, &output) == 0 && ::fstat(STDERR_FILENO, &errors) == 0 &&
                 output.st_dev == errors.st_dev && output.st_ino == errors.st_ino;
  thread_ = std::async(std::launch::async, [this] { run(); });
}

void OutputRelay::end_line(const Fd& end) {
  const std::lock_guard lock(mutex_);
  for (Source& source : sources_) {
    int unread_bytes = 0;
    if (source.their_end != end.get() || ::ioctl(end.get(), FIONREAD, &unread_bytes) != 0) continue;
    source.line_ends_at.insert(source.read_bytes + unread_bytes);
  }
}

bool OutputRelay::finish_within(Duration time_limit) {
  stop_.theirs = Fd();
  return thread_.wait_for(time_limit) == std::future_status::ready;
}

bool OutputRelay::finish() {
  stop_.theirs = Fd();
  thread_.get();
  return !failed_;
}

void OutputRelay::run() {
  std::vector<pollfd> entries(sources_.size() + 1, {.fd = stop_.ours.get(), .events = POLLIN});
  while (true) {
    for (size_t i = 0; i < sources_.size(); ++i) entries[i].fd = sources_[i].pipe.get();
    const int ready = ::poll(entries.data(), entries.size(), -1);
    if (ready == 1 && entries.back().revents != 0) break;
    for (size_t i = 0; ready > 0 && i < sources_.size(); ++i) {
      if (entries[i].revents != 0) relay(sources_[i]);
    }
  }
  for (Source& source : sources_) emit(source, source.held.size());
}

bool OutputRelay::read_more(Source& source) {
  const std::lock_guard lock(mutex_);
  std::array<char, kChunkBytes> chunk;
  std::set<uint64_t>& ends = source.line_ends_at;
  const bool begins_a_line = ends.erase(source.read_bytes) > 0;
  const uint64_t bytes = ends.empty() ? chunk.size() : *ends.begin() - source.read_bytes;
  const ssize_t count = ::read(source.pipe.get(), chunk.data(), std::min(bytes, chunk.size()));
  if (count <= 0) return false;
  const bool is_mid_line = !source.held.empty() || mid_line(source.stream) == &source;
  if (begins_a_line && is_mid_line) source.held += '\n';
  source.held.append(chunk.data(), count);
  source.read_bytes += count;
  return true;
}

void OutputRelay::relay(Source& source) {
  const size_t old_bytes = source.held.size();
  if (!read_more(source)) source.pipe = Fd();
  const size_t end = std::string_view(source.held).substr(old_bytes).find_last_of(kLineEnds);
  if (end != std::string_view::npos) {
    emit(source, old_bytes + end + 1);
  } else if (!source.pipe || source.held.size() > kLongestLineBytes) {
    emit(source, source.held.size());
  }
}

void OutputRelay::emit(Source& source, size_t bytes) {
  Source*& writer = mid_line(source.stream);
  std::string text;
  for (std::string_view rest(source.held.data(), bytes); !rest.empty();) {
    const size_t end = rest.find_first_of(kLineEnds);
    const std::string_view line = rest.substr(0, end == std::string_view::npos ? end : end + 1);
    rest.remove_prefix(line.size());
    const bool is_after_return = std::exchange(source.is_after_return, line.ends_with('\r'));
    const bool completes_crlf = is_after_return && line == "\n";
    if (completes_crlf && writer != &source) continue;
    if (writer != nullptr && writer != &source) text += '\n';
    if (writer != &source || (is_after_return && !completes_crlf)) text += source.label;
    text += line;
    writer = line.ends_with('\n') ? nullptr : &source;
  }
  source.held.erase(0, bytes);
  if (write_all(source.stream, text)) return;
  // The rank should find that out, as it would without us. But nobody closes a stream to end a job.
  const bool is_closed = errno == EBADF;
  note_failure(source.stream);
  if (!is_closed) source.pipe = Fd();
}

// A rank whose last write we have accepted will never know, so it is for us to tell.
void OutputRelay::note_failure(int stream) {
  const std::string reason = std::generic_category().message(errno);
  if (std::exchange(failed_, true)) return;
  write_all(STDERR_FILENO, fmt::format("latecomer: cannot write the ranks' standard {}: {}\n",
                                       stream == STDOUT_FILENO ? "output" : "error", reason));
}

}  // namespace lc::launch
