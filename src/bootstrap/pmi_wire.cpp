#include "bootstrap/pmi_wire.hpp"

#include <sys/socket.h>

#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

constexpr size_t kMaxLineBytes = 4 * kKiB;

}  // namespace

PmiLine::PmiLine(std::string_view text) {
  while (!text.empty()) {
    const size_t end = text.starts_with("value=") ? text.size() : text.find(' ');
    const std::string_view word = text.substr(0, end);
    if (const size_t equals = word.find('='); equals != std::string_view::npos) {
      words_.emplace(word.substr(0, equals), word.substr(equals + 1));
    }
    text.remove_prefix(std::min(word.size() + 1, text.size()));
  }
}

std::string PmiLine::operator[](const std::string& name) const {
  const auto found = words_.find(name);
  return found == words_.end() ? "" : found->second;
}

void PmiSocket::send(std::string line) {
  line += '\n';
  if (net::send_some(fd(), std::as_bytes(std::span(line))) != std::ssize(line)) open_ = false;
}

std::optional<PmiLine> PmiSocket::receive() {
  size_t end = 0;
  while ((end = incoming_.find('\n')) == std::string::npos) {
    std::array<char, kMaxLineBytes> chunk;
    const ssize_t count = ::recv(fd(), chunk.data(), chunk.size(), MSG_DONTWAIT);
    if (count < 0 && errno == EAGAIN) return std::nullopt;
    open_ = open_ && count > 0 && incoming_.size() < kMaxLineBytes;
    if (!open_) return std::nullopt;
    incoming_.append(chunk.data(), count);
  }
  PmiLine line(std::string_view(incoming_).substr(0, end));
  incoming_.erase(0, end + 1);
  return line;
}

}  // namespace lc::bootstrap
