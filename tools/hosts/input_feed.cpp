#include "hosts/input_feed.hpp"

#include <poll.h>

#include <system_error>

#include "hosts/channel.hpp"
#include "launch/input_replay.hpp"

namespace lc::hosts {

// To read a terminal from the background would stop the head, though no rank may want any input.
int InputFeed::fd() const {
  const pid_t foreground = ::tcgetpgrp(STDIN_FILENO);
  const bool may_read = foreground < 0 || foreground == ::getpgrp();
  return state_ == State::kFree && may_read ? STDIN_FILENO : -1;
}

std::optional<Data> InputFeed::poll_data() {
  if (state_ != State::kFree) return std::nullopt;
  std::optional<std::string> bytes = parts_sent_ < kept_.size() ? kept_[parts_sent_] : read_more();
  if (!bytes) return std::nullopt;
  ++parts_sent_;
  state_ = State::kAwaitsAnswer;
  return Data{STDIN_FILENO, std::move(*bytes)};
}

void InputFeed::rewind() {
  parts_sent_ = 0;
  state_ = State::kFree;
}

// Others share the stream, so it is left blocking. One that is closed, as by nohup, is empty.
std::optional<std::string> InputFeed::read_more() {
  pollfd input{fd(), POLLIN, 0};
  if (::poll(&input, 1, 0) != 1) return std::nullopt;
  errno = 0;
  std::optional<std::string> bytes = read_some(STDIN_FILENO);
  if (!bytes) return std::nullopt;
  if (errno != 0 && errno != EBADF) error_ = std::generic_category().message(errno);
  kept_.push_back(*bytes);
  kept_bytes_ += bytes->size();
  is_whole_ &= kept_bytes_ <= launch::InputReplay::kMaxKeptBytes;
  if (!is_whole_) kept_.clear();
  return bytes;
}

}  // namespace lc::hosts
