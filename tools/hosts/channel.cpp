#include "hosts/channel.hpp"

#include <fcntl.h>

#include "base/codec.hpp"

namespace lc::hosts {
namespace {

constexpr std::string_view kMark = "\x01latecomer\x01";
constexpr char kEscape = 0x1d;
constexpr char kEscapedBit = 0x40;

struct Numbered {
  Message message;
  uint64_t number = 0;
  uint64_t received = 0;

  auto fields() { return std::tie(message, number, received); }
};

std::optional<Numbered> from_line(std::string_view line) {
  Bytes bytes;
  bytes.reserve(line.size());
  char before = 0;
  for (const char letter : line) {
    if (letter != kEscape)
      bytes.push_back(std::byte(before == kEscape ? letter ^ kEscapedBit : letter));
    before = letter;
  }
  if (auto numbered = from_bytes<Numbered>(bytes)) return numbered;
  const auto message = from_bytes<Message>(bytes);
  return message ? std::optional(Numbered{*message}) : std::nullopt;
}

}  // namespace

std::string to_line(const Message& message, uint64_t number, uint64_t received) {
  std::string line(kMark);
  for (const std::byte byte :
       number == 0 ? to_bytes(message) : to_bytes(Numbered{message, number, received})) {
    const auto letter = static_cast<char>(byte);
    const bool is_special = letter == '\n' || letter == '\0' || letter == kEscape;
    if (is_special) line += kEscape;
    line += is_special ? static_cast<char>(letter ^ kEscapedBit) : letter;
  }
  return line + '\n';
}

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

void Channel::connect(Fd in, Fd out, bool speaks_first) {
  disconnect();
  in_ = without_blocking(std::move(in));
  out_ = Outlet(std::move(out));
  if (speaks_first) begin_to_speak();
}

void Channel::disconnect() {
  in_ = Fd();
  out_ = Outlet();
  speaks_ = false;
  unread_.clear();
}

void Channel::begin_to_speak() {
  if (std::exchange(speaks_, true)) return;
  for (const std::string& line : unconfirmed_) out_.write(line);
}

void Channel::send(const Message& message) {
  unconfirmed_.push_back(to_line(message, ++sent_, received_));
  if (speaks_) out_.write(unconfirmed_.back());
}

bool Channel::is_news(uint64_t number, uint64_t received) {
  while (sent_ - unconfirmed_.size() < std::min(received, sent_)) unconfirmed_.pop_front();
  begin_to_speak();
  return number == 0 || number > std::exchange(received_, std::max(received_, number));
}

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
    if (auto numbered = from_line(std::string_view(line).substr(mark + kMark.size()))) {
      if (is_news(numbered->number, numbered->received)) return std::move(numbered->message);
      continue;
    }
    if ((line + '\n').ends_with(to_line(Goodbye{}))) return Goodbye{};  // After half a line.
    // To go on would be to lose output in silence.
    noise_ +=
        "a message was damaged: the remote shell must pass bytes on unchanged, with no "
        "terminal, and nothing else may print while it runs\n";
    in_ = Fd();
  }
  return std::nullopt;
}

}  // namespace lc::hosts
