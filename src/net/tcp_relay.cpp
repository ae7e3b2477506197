#include "net/tcp_relay.hpp"

#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "base/wire.hpp"
#include "net/handshake.hpp"
#include "net/socket.hpp"

namespace lc::net {
namespace {

// Together they bound a relay's memory at 64 MiB.
constexpr size_t kScratchBytes = 128 * kKiB;
constexpr size_t kMaxTunnels = 256;

}  // namespace

void TcpRelay::open(Fd caller, Fd target) {
  if (ends_.size() == 2 * kMaxTunnels) ends_.erase(ends_.begin(), std::next(ends_.begin(), 2));
  scratch_.resize(kScratchBytes);
  for (Fd* socket : {&caller, &target}) {
    limit_silence(socket->get(), dead_path_timeout_);
    const uint64_t tag = next_tag_++;
    ends_.try_emplace(tag, poller_, std::move(*socket), tag).first->second.awaits_challenge =
        socket == &target;
  }
}

void TcpRelay::advance() {
  for (const epoll_event& event : poller_.wait(Duration::zero())) {
    const uint64_t tag = event.data.u64;
    if (!ends_.contains(tag) || !ends_.contains(tag ^ 1)) continue;
    End& end = ends_.at(tag);
    End& other = ends_.at(tag ^ 1);
    bool open = (event.events & EPOLLOUT) == 0 || write(end, std::exchange(end.unwritten, {}));
    // A socket that has failed would be reported again and again while it could not be read.
    if (open && (event.events & ~EPOLLOUT) != 0) open = other.unwritten.empty() && copy(end, other);
    if (open) {
      watch(end, other);
      watch(other, end);
    } else {
      ends_.erase(tag);
      ends_.erase(tag ^ 1);
    }
  }
}

// This and `write` return false if the connection has ended.
bool TcpRelay::copy(End& from, End& to) {
  const ssize_t count = ::recv(from.socket.get(), scratch_.data(), scratch_.size(), 0);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  const ByteView bytes = ByteView(scratch_).first(count);
  // Nobody else knows this end's window scales. The caller dials again if they are wrong.
  if (std::exchange(from.awaits_challenge, false) && bytes.size() == sizeof(Challenge) &&
      !has_sound_window_scales(from.socket.get(), WireReader(bytes).get<Challenge>())) {
    return false;
  }
  return write(to, bytes);
}

bool TcpRelay::write(End& to, ByteView bytes) {
  const ssize_t count = send_some(to.socket.get(), bytes);
  if (count < 0 && errno != EAGAIN) return false;
  to.unwritten.assign(bytes.begin() + std::max<ssize_t>(count, 0), bytes.end());
  return true;
}

void TcpRelay::watch(End& end, const End& other) {
  const uint32_t events = (other.unwritten.empty() ? uint32_t{EPOLLIN} : 0) |
                          (end.unwritten.empty() ? 0 : uint32_t{EPOLLOUT});
  if (std::exchange(end.events, events) != events) end.socket.watch(events);
}

}  // namespace lc::net
