#pragma once

#include "hosts/messages.hpp"

namespace lc::hosts {

// The head's standard input, on its way to node 0.
class InputFeed {
 public:
  // If `keeps`, up to InputReplay::kMaxKeptBytes can be sent again.
  explicit InputFeed(bool keeps) : is_whole_(keeps) {}

  // To be polled for input; -1 if none is wanted now.
  int fd() const;
  // Does not wait.
  std::optional<Data> poll_data();
  void handle(const Taken& taken) { state_ = taken.has_reader ? State::kFree : State::kOver; }

  // Begins, for the first node 0 or for a later one.
  void rewind();
  bool can_rewind() const { return is_whole_; }
  // Why the reader was given an end of input that was none, if so.
  const std::optional<std::string>& error() const { return error_; }

 private:
  enum class State { kOver, kFree, kAwaitsAnswer };

  std::optional<std::string> read_more();

  State state_ = State::kOver;
  std::vector<std::string> kept_;
  size_t kept_bytes_ = 0;
  size_t parts_sent_ = 0;  // Of those.
  bool is_whole_;
  std::optional<std::string> error_;
};

}  // namespace lc::hosts
