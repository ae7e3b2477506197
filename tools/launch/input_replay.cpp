#include "launch/input_replay.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <climits>
#include <system_error>

namespace lc::launch {

// The buffer holds the longest datagram that a socket takes by default.
InputReplay::InputReplay(bool is_socket)
    : is_socket_(is_socket),
      source_(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)),
      buffer_(256 * kKiB) {
  if (!source_) throw_errno(LC_ERR_RESOURCE, "keep the standard input");
}

bool InputReplay::start() {
  stop();
  if (!is_whole_) return false;
  auto [reader, writer] = open_pipe();
  if (::fcntl(writer.get(), F_SETPIPE_SZ, PIPE_BUF) < 0 || ::dup2(reader.get(), STDIN_FILENO) < 0)
    throw_errno(LC_ERR_RESOURCE, "pass the standard input on");
  keeper_.keep(writer.get());
  stop_ = open_pipe();
  thread_ = std::async(std::launch::async, &InputReplay::feed, this, std::move(writer));
  return true;
}

void InputReplay::stop() {
  stop_.theirs = Fd();
  if (thread_.valid()) thread_.get();
}

// Only here is a part of what was peeked at consumed, since a datagram goes as a whole.
std::optional<std::string> InputReplay::finish() {
  stop();
  int unread_bytes = 0;
  ::ioctl(STDIN_FILENO, FIONREAD, &unread_bytes);
  consume_up_to(sent_bytes_ - std::min<size_t>(unread_bytes, sent_bytes_));
  return error_;
}

// Returning closes the pipe, which is the reader's end of input.
void InputReplay::feed(Fd pipe) {
  sent_bytes_ = 0;
  while (await(pipe, POLLOUT)) {
    if (sent_bytes_ == kept_.size()) {
      consume_up_to(sent_bytes_);
      if (!is_whole_ || kept_.size() > kMaxKeptBytes) {
        is_whole_ = false;
        kept_.clear();
        sent_bytes_ = consumed_bytes_ = 0;
      }
      if (!peek_more()) break;
    }
    const size_t bytes = std::min<size_t>(kept_.size() - sent_bytes_, PIPE_BUF);
    std::copy_n(kept_.begin() + static_cast<ptrdiff_t>(sent_bytes_), bytes, buffer_.data());
    if (::write(pipe.get(), buffer_.data(), bytes) < 0)
      throw_errno(LC_ERR_RESOURCE, "pass the standard input on");
    sent_bytes_ += bytes;
  }
  keeper_.release();
}

bool InputReplay::peek_more() {
  while (!has_ended_ && await(source_, POLLIN)) {
    const ssize_t count = receive(buffer_.size(), /*peek=*/true);
    if (count > 0) {
      kept_.insert(kept_.end(), buffer_.data(), buffer_.data() + count);
      return true;
    }
    if (count < 0 && errno == EAGAIN) continue;
    if (count < 0) error_ = std::generic_category().message(errno);
    has_ended_ = true;
  }
  return false;
}

void InputReplay::consume_up_to(size_t position) {
  while (consumed_bytes_ < position) {
    const ssize_t count = receive(position - consumed_bytes_, /*peek=*/false);
    consumed_bytes_ = count > 0 ? consumed_bytes_ + count : position;  // Or another reader has it.
  }
}

// Into the buffer. It never waits, though the source, which others share, is left blocking.
ssize_t InputReplay::receive(size_t bytes, bool peek) {
  const int from = source_.get();
  if (is_socket_) return ::recv(from, buffer_.data(), bytes, MSG_DONTWAIT | (peek ? MSG_PEEK : 0));
  const int to = scratch_.theirs.get();
  const ssize_t count = peek ? ::tee(from, to, bytes, SPLICE_F_NONBLOCK)
                             : ::splice(from, nullptr, to, nullptr, bytes, SPLICE_F_NONBLOCK);
  for (ssize_t done = 0; done < count;) {
    done += ::read(scratch_.ours.get(), buffer_.data() + done, count - done);
  }
  return count;
}

// False if the thread is to stop.
bool InputReplay::await(const Fd& fd, short event) const {
  std::array<pollfd, 2> entries = {{{fd.get(), event, 0}, {stop_.ours.get(), POLLIN, 0}}};
  while (::poll(entries.data(), entries.size(), -1) < 0) {
  }
  return entries[1].revents == 0;
}

}  // namespace lc::launch
