#pragma once

// Messages over a remote shell's standard input and output. Each is one line, since srun passes on
// only whole lines, and begins with a mark, since a login script may print lines too. Nothing here
// blocks, and every call reads or writes until it would.
//
// A channel outlasts its connections. Lines are numbered, say how many their writer has received,
// and are kept until they have been. So a new connection can repeat those, and none comes twice.

#include <deque>

#include "base/fd.hpp"
#include "hosts/messages.hpp"

namespace lc::hosts {

// Makes `fd` non-blocking.
Fd without_blocking(Fd fd);
// What a stream holds now, or a pipe's worth of it. Nothing if that would block; empty at its end.
std::optional<std::string> read_some(int fd);

// A descriptor, and what it has yet to take.
class Outlet {
 public:
  Outlet() = default;
  explicit Outlet(Fd fd) : fd_(without_blocking(std::move(fd))) {}

  int fd() const { return fd_.get(); }
  bool has_reader() const { return static_cast<bool>(fd_); }
  // Without a reader, the text is dropped.
  void write(std::string_view text);
  // Returns whether nothing is left.
  bool flush();

 private:
  Fd fd_;
  std::string unwritten_;
};

// The receiving end of a standard stream.
class Sink {
 public:
  Sink() = default;
  Sink(uint8_t stream, Fd fd) : stream_(stream), outlet_(std::move(fd)) {}

  int fd() const { return outlet_.fd(); }
  void handle(const Data& data);
  // Once for each Data, when it has been written.
  std::optional<Taken> poll_taken();
  bool is_idle() const { return !owes_answer_; }

 private:
  uint8_t stream_ = 0;
  Outlet outlet_;
  bool owes_answer_ = false;
};

// Without a number, it is taken wherever it comes. A Hello has none, in any version.
std::string to_line(const Message& message, uint64_t number = 0, uint64_t received = 0);

class Channel {
 public:
  // In place of any earlier connection. Unless we `speak_first`, nothing is sent until a message
  // comes.
  void connect(Fd in, Fd out, bool speaks_first);
  void disconnect();

  int in_fd() const { return in_.get(); }
  Outlet& out() { return out_; }
  // The connection's end is noticed only in `receive`, after every message has been returned.
  bool is_open() const { return static_cast<bool>(in_); }

  void send(const Message& message);
  std::optional<Message> receive();
  // What has come that was no message.
  std::string take_noise() { return std::exchange(noise_, {}); }

 private:
  void begin_to_speak();
  bool is_news(uint64_t number, uint64_t received);

  Fd in_;
  Outlet out_;
  bool speaks_ = false;
  std::string unread_;
  std::string noise_;
  std::deque<std::string> unconfirmed_;  // The last of the lines that were sent.
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
};

}  // namespace lc::hosts
