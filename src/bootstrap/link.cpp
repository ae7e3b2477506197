#include "bootstrap/link.hpp"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

#include "base/clock.hpp"
#include "base/wire.hpp"
#include "bootstrap/change_watcher.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

constexpr size_t kMaxStrangerFrameBytes = 256;
constexpr size_t kMaxFrameBytes = 2048 * kMiB;

}  // namespace

Link::Link(Fd socket, Cipher::Role role, const net::JobKey& key)
    : socket_(std::move(socket)), cipher_(std::in_place, role, key), trusted_(false) {
  if (role == Cipher::Role::kCaller) send_frame(cipher_->greeting());
}

// The limit is beyond any outage that a job outlasts.
void Link::keep_alive() const { net::limit_silence(fd(), std::chrono::days(7)); }

bool Link::await_greeting(Time deadline) {
  // No message is dropped here, because an answerer never speaks first.
  do {
    receive();
  } while (!cipher_->greeted() && state_ == State::kOpen && await_socket(deadline));
  return cipher_->greeted();
}

void Link::send(const Message& message) { send_encoded(to_bytes(message)); }

void Link::send_encoded(ByteView message) {
  if (cipher_) return send_frame(cipher_->seal(message));
  send_frame(message);
}

void Link::send_frame(ByteView frame) {
  WireWriter(outgoing_).put_sized(frame);
  write_some();
}

void Link::write_some() {
  while (written_bytes_ < outgoing_.size()) {
    const ssize_t count = net::send_some(fd(), ByteView(outgoing_).subspan(written_bytes_));
    if (count < 0 && errno == EAGAIN) return;
    // The next read sees the error too, and first gets the other end's last messages.
    was_reset_ |= count < 0;
    if (count < 0) break;
    written_bytes_ += count;
  }
  outgoing_ = Bytes();
  written_bytes_ = 0;
}

std::optional<Message> Link::receive() {
  write_some();
  while (state_ == State::kOpen) {
    if (const auto frame = take_frame()) {
      if (auto message = handle_frame(*frame)) return message;
    } else if (state_ == State::kOpen && !read_some()) {
      break;
    }
  }
  return std::nullopt;
}

bool Link::read_some() {
  incoming_.erase(incoming_.begin(), incoming_.begin() + std::exchange(consumed_bytes_, 0));
  std::array<std::byte, 16 * kKiB> chunk;
  const ssize_t count = ::recv(fd(), chunk.data(), chunk.size(), MSG_DONTWAIT);
  was_reset_ |= count < 0 && errno != EAGAIN;
  if (count == 0 || (count < 0 && errno != EAGAIN)) state_ = State::kClosed;
  if (count <= 0) return false;
  incoming_.insert(incoming_.end(), chunk.begin(), chunk.begin() + count);
  return true;
}

std::optional<ByteView> Link::take_frame() {
  WireReader reader(ByteView(incoming_).subspan(consumed_bytes_));
  const auto frame_bytes = reader.get<uint32_t>();
  if (frame_bytes > (trusted_ ? kMaxFrameBytes : kMaxStrangerFrameBytes)) {
    state_ = State::kGarbled;
    return std::nullopt;
  }
  const ByteView frame = reader.get_raw(frame_bytes);
  if (!reader.ok()) return std::nullopt;
  consumed_bytes_ = incoming_.size() - reader.rest().size();
  return frame;
}

std::optional<Message> Link::handle_frame(ByteView frame) {
  if (cipher_ && !cipher_->greeted()) {
    if (!cipher_->accept_greeting(frame)) {
      state_ = State::kGarbled;
    } else if (cipher_->role() == Cipher::Role::kAnswerer) {
      send_frame(cipher_->greeting());
    }
    return std::nullopt;
  }
  const std::optional<Bytes> opened = cipher_ ? cipher_->open(frame) : std::nullopt;
  if (cipher_ && !opened) {
    state_ = State::kRefused;
    send_frame({});
    return std::nullopt;
  }
  if (!std::exchange(trusted_, true)) {
    if (cipher_->role() == Cipher::Role::kCaller) return std::nullopt;  // That was the proof.
    send_frame(cipher_->seal(Bytes(1)));
  }
  auto message = from_bytes<Message>(opened ? *opened : frame);
  if (!message) state_ = State::kGarbled;
  return message;
}

std::optional<Message> Link::await_message(Time deadline) {
  do {
    if (auto message = receive()) return message;
  } while (state_ == State::kOpen && await_socket(deadline));
  return std::nullopt;
}

bool Link::await_socket(Time deadline) const {
  return await_events({fd()}, outgoing_.empty() ? POLLIN : POLLIN | POLLOUT, deadline);
}

bool Link::is_drained() const {
  int unacknowledged_bytes = 0;
  if (cipher_) ::ioctl(fd(), SIOCOUTQ, &unacknowledged_bytes);
  return outgoing_.empty() && unacknowledged_bytes == 0;
}

bool Link::try_to_drain(Time deadline) {
  // Closing with unread input resets the connection, and discards what the kernel has not sent.
  while (monotonic_now() < deadline) {
    if (!receive()) return state_ != State::kOpen || is_drained();
  }
  return true;
}

void Link::drain(Time deadline) {
  while (!try_to_drain(deadline)) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace lc::bootstrap
