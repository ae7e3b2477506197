#include "launch/read_watch.hpp"

#include <fmt/format.h>
#include <sys/inotify.h>

#include <atomic>
#include <csignal>
#include <set>
#include <utility>

namespace lc::launch {
namespace {

std::atomic<int> resumptions;

bool is_in_the_foreground(int terminal) {
  const pid_t foreground = ::tcgetpgrp(terminal);
  return foreground < 0 || foreground == ::getpgrp();
}

}  // namespace

void ReadWatch::add(const std::string& name, const std::string& path, uint32_t events) {
  add(Stream{name}, path, events);
}

void ReadWatch::add_terminal(const std::string& name, int fd) {
  std::signal(SIGCONT, [](int) { ++resumptions; });
  add(Stream{name, fd, is_in_the_foreground(fd)}, fmt::format("/proc/self/fd/{}", fd), IN_ACCESS);
}

void ReadWatch::add(const Stream& stream, const std::string& path, uint32_t events) {
  if (!events_) events_ = Fd(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  const int number = ::inotify_add_watch(events_.get(), path.c_str(), events | IN_MASK_ADD);
  if (number < 0) read_ = stream.name;
  streams_.emplace(number, stream);
}

const std::optional<std::string>& ReadWatch::poll_read() {
  std::set<int> numbers;
  for (inotify_event event{}; events_ && ::read(events_.get(), &event, sizeof event) > 0;)
    numbers.insert(event.wd);
  const int resumptions_before = std::exchange(resumptions_, resumptions);
  const bool was_stopped = resumptions_ != resumptions_before;
  const bool has_overflowed = numbers.contains(-1);
  for (auto& [number, stream] : streams_) {
    const bool was_ours = std::exchange(stream.is_ours, is_in_the_foreground(stream.terminal));
    const bool counts = stream.terminal < 0 || (was_ours && stream.is_ours && !was_stopped);
    if (counts && (has_overflowed || numbers.contains(number))) read_ = stream.name;
  }
  return read_;
}

}  // namespace lc::launch
