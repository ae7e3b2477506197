#include "bootstrap/link.hpp"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/wire.hpp"
#include "bootstrap/change_watcher.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

constexpr size_t kMaxStrangerFrameBytes = 256;
constexpr size_t kMaxFrameBytes = 2048 * kMiB;
// No message is encoded as this.
constexpr std::array<std::byte, 1> kPulse{};

}  // namespace

Link::Link(Fd socket, Cipher::Role role, const net::JobKey& key)
    : socket_(std::move(socket)),
      cipher_(std::in_place, role, key),
      trusted_(false),
      ends_{net::local_endpoint(fd()), net::remote_endpoint(fd()), role} {
  if (role == Cipher::Role::kCaller) send_frame(cipher_->greeting());
}

// The limit is beyond any outage that a job outlasts.
void Link::keep_alive() const { net::limit_silence(fd(), std::chrono::days(7)); }

void Link::make_lasting() {
  is_lasting_ = true;
  keep_alive();
}

bool Link::continue_on(Link fresh, uint64_t delivered) {
  const uint64_t missed = ends_.sent - delivered;
  if (missed > unconfirmed_.size()) return false;
  fresh.make_lasting();
  for (const auto& message : std::span(unconfirmed_).last(missed)) fresh.send_encoded(message);
  fresh.ends_ = ends_;
  *this = std::move(fresh);
  return true;
}

void Link::pulse() { send_frame(cipher_->seal(kPulse)); }

// Asking clears a reset too, which the next read would then take for an orderly end.
bool Link::take_rejection() {
  const int error = net::take_socket_error(fd());
  was_reset_ |= error != 0 && error != EPIPE && net::is_over(fd());
  return error == ECONNREFUSED;
}

bool Link::await_greeting(Time deadline) {
  // No message is dropped here, because an answerer never speaks first.
  do {
    receive();
  } while (!cipher_->greeted() && state_ == State::kOpen && await_socket(deadline));
  return cipher_->greeted();
}

void Link::send(const Message& message) {
  send_encoded(std::make_shared<const Bytes>(to_bytes(message)));
}

void Link::send_encoded(const std::shared_ptr<const Bytes>& message) {
  enqueue(message);
  write_some();
}

void Link::send_later(const Message& message) {
  enqueue(std::make_shared<const Bytes>(to_bytes(message)));
}

void Link::enqueue(const std::shared_ptr<const Bytes>& message) {
  if (is_lasting_) unconfirmed_.push_back(message);
  ++ends_.sent;
  if (cipher_) return WireWriter(outgoing_).put_sized(cipher_->seal(*message));
  WireWriter(outgoing_).put_sized(*message);
}

void Link::send_frame(ByteView frame) {
  WireWriter(outgoing_).put_sized(frame);
  write_some();
}

void Link::write_some() {
  while (written_bytes_ < outgoing_.size()) {
    const ssize_t count = net::send_some(fd(), ByteView(outgoing_).subspan(written_bytes_));
    if (count < 0 && errno == EAGAIN) return;
    // The next read sees the end too, and first gets the other end's last messages. As the first
    // error, EPIPE says that the other end had closed in good order.
    was_reset_ |= count < 0 && errno != EPIPE;
    has_dropped_output_ |= count < 0;
    if (count < 0) break;
    written_bytes_ += count;
  }
  outgoing_ = Bytes();
  written_bytes_ = 0;
}

std::optional<Message> Link::receive() {
  write_some();
  if (put_back_) return std::move(*std::exchange(put_back_, nullptr));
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
      return std::nullopt;
    }
    ends_.common_key = net::derive_key(cipher_->given_key(), "mending");
    ends_.key = cipher_->next_key();
    if (ends_.role == Cipher::Role::kAnswerer) send_frame(cipher_->greeting());
    return std::nullopt;
  }
  const std::optional<Bytes> opened = cipher_ ? cipher_->open(frame) : std::nullopt;
  if (cipher_ && !opened) {
    state_ = State::kRefused;
    send_frame({});
    return std::nullopt;
  }
  if (!std::exchange(trusted_, true) && ends_.role == Cipher::Role::kAnswerer) pulse();
  if (cipher_ && cipher_->has_met_another_version()) {
    send(Failure{kAnotherVersion});
    state_ = State::kGarbled;
    return std::nullopt;
  }
  if (opened && std::ranges::equal(*opened, kPulse)) return std::nullopt;
  auto message = from_bytes<Message>(opened ? *opened : frame);
  if (!message) state_ = State::kGarbled;
  ++ends_.received;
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
  return outgoing_.empty() && unacknowledged_bytes == 0 && !has_dropped_output_;
}

bool Link::try_to_drain(Time deadline) {
  // Closing with unread input resets the connection, and discards what the kernel has not sent.
  while (monotonic_now() < deadline) {
    if (!receive()) return state_ != State::kOpen || has_dropped_output_ || is_drained();
  }
  return true;
}

void Link::drain(Time deadline) {
  while (!try_to_drain(deadline)) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace lc::bootstrap
