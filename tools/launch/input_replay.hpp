#pragma once

// Lets a standard input that is a pipe or a socket be read more than once.
//
// It puts a pipe of its own in that input's place, and a thread feeds this from a copy that it
// keeps. Bytes are only peeked at until the reader has had them, because what a job does not read
// belongs to the next command, as in `while read line; do latecomer run ...; done`. The pipe holds
// one page, so it has room exactly when the reader has had all.

#include <atomic>
#include <deque>
#include <future>
#include <optional>

#include "launch/pipe_keeper.hpp"

namespace lc::launch {

class InputReplay {
 public:
  // Longer input is passed on, but not kept.
  static constexpr size_t kMaxKeptBytes = 64 * kMiB;

  explicit InputReplay(bool is_socket);
  ~InputReplay() { stop_.theirs = Fd(); }

  // Makes our standard input a new pipe, which begins with the first byte. False if that is gone.
  bool start();
  bool is_whole() const { return is_whole_; }
  // Returns why the reader was given an end of input that was none, if so.
  std::optional<std::string> finish();

 private:
  void stop();
  void feed(Fd pipe);
  bool peek_more();
  void consume_up_to(size_t position);
  ssize_t receive(size_t bytes, bool peek);
  bool await(const Fd& fd, short event) const;

  const bool is_socket_;
  const Fd source_;
  const Ends scratch_ = open_pipe();  // A pipe can be peeked at only by way of another.
  std::vector<char> buffer_;
  std::deque<char> kept_;
  size_t consumed_bytes_ = 0;  // How many of those have left the source.
  size_t sent_bytes_ = 0;      // And how many have gone into the latest pipe.
  std::atomic<bool> is_whole_ = true;
  bool has_ended_ = false;
  std::optional<std::string> error_;
  Ends stop_;
  PipeKeeper keeper_;
  std::future<void> thread_;  // Last, because its destructor waits for the thread.
};

}  // namespace lc::launch
