#include "hosts/channel.hpp"

#include <fcntl.h>

#include "base/codec.hpp"

namespace lc::hosts {
namespace {

constexpr std::string_view kMark = "\x01latecomer\x01";
constexpr char kEscape = 0x1d;
constexpr char kEscapedBit = 0x40;

std::string to_line(const Message& message) {
  std::string line(kMark);
  for (const std::byte byte : to_bytes(message)) {
    const auto letter = static_cast<char>(byte);
    const bool is_special = letter == '\n' || letter == '\0' || letter == kEscape;
    if (is_special) line += kEscape;
    line += is_special ? static_cast<char>(letter ^ kEscapedBit) : letter;
  }
  return line + '\n';
}

std::optional<Message> from_line(std::string_view line) {
  Bytes bytes;
  bytes.reserve(line.size());
  char before = 0;
  for (const char letter : line) {
    if (letter != kEscape)
      bytes.push_back(std::byte(before == kEscape ? letter ^ kEscapedBit : letter));
    before = letter;
  }
  return from_bytes<Message>(bytes);
}

}  // namespace

Fd without_blocking(Fd fd) {
  ::fcntl(fd.get(), F_SETFL, ::fcntl(fd.get(), F_GETFL) | O_NONBLOCK);
  return fd;
}

std::optional<std::string> read_some(int fd) {
  std::array<char, 64 * kKiB> buffer;
  const ssize_t count = ::read(fd, buffer.data(), buffer.size());
  if (count < 0 && errno == EAGAIN) return std::nullopt;
  return std::string(buffer.data(), std::max<ssize_t>(count, 0));
}

void Outlet::write(std::string_view text) {
  unwritten_ += text;
  flush();
}

bool Outlet::flush() {
  while (!unwritten_.empty()) {
    const ssize_t count = ::write(fd_.get(), unwritten_.data(), unwritten_.size());
    if (count < 0 && errno == EAGAIN) return false;
    if (count < 0) fd_ = Fd();
    unwritten_.erase(0, count < 0 ? std::string::npos : count);
  }
  return true;
}

void Sink::handle(const Data& data) {
  if (data.bytes.empty()) outlet_ = Outlet();
  outlet_.write(data.bytes);
  owes_answer_ = true;
}

std::optional<Taken> Sink::poll_taken() {
  if (!outlet_.flush() || !std::exchange(owes_answer_, false)) return std::nullopt;
  return Taken{stream_, outlet_.has_reader()};
}

void Channel::send(const Message& message) { out_.write(to_line(message)); }

std::optional<Message> Channel::receive() {
  while (in_) {
    const size_t end = unread_.find('\n');
    if (end == std::string::npos) {
      const std::optional<std::string> more = read_some(in_.get());
      if (!more) break;
      if (more->empty()) in_ = Fd();
      unread_ += *more;
      continue;
    }
    const std::string line = unread_.substr(0, end);
    unread_.erase(0, end + 1);
    const size_t mark = line.find(kMark);
    if (mark != 0) noise_ += line.substr(0, mark) + '\n';
    if (mark == std::string::npos) continue;
    if (auto message = from_line(std::string_view(line).substr(mark + kMark.size())))
      return message;
    // To go on would be to lose output in silence.
    noise_ +=
        "a message was damaged: the remote shell must pass bytes on unchanged, with no "
        "terminal, and nothing else may print while it runs\n";
    in_ = Fd();
  }
  return std::nullopt;
}

}  // namespace lc::hosts
