#include "net/tcp_channel.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "net/socket.hpp"

namespace lc::net {
namespace {

// A turn takes about 100 us, which is how long a large body can hold up a small frame.
constexpr size_t kTurnBytes = 512 * kKiB;
constexpr size_t kMaxPiecesPerWrite = 128;

// TCP_RTO_MIN_US, of Linux 6.15. Otherwise losing the end of a burst costs 200 ms.
constexpr int kMinRetransmitOption = 45;
constexpr int kMinRetransmitUs = 20'000;
// TCP_RTO_MAX_MS, of the same. Otherwise a flow that loses out on a full link backs off for
// minutes.
constexpr int kMaxRetransmitOption = 44;
constexpr int kMaxRetransmitMs = 1000;
// With retries that close, the kernel would give up after 14 s. This is 17 days, to outlast a
// paused reader, and still 17 minutes where the kernel counts it in 32 bits of microseconds.
constexpr int kKernelPatienceMs = 1'500'000'000;

uint64_t queued_in_kernel(int socket, unsigned long which) {
  int bytes = 0;
  return ::ioctl(socket, which, &bytes) == 0 ? bytes : 0;
}

// Packets that TCP has let go and the card has not sent yet, with their bookkeeping.
uint64_t queued_in_device(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_WMEM_ALLOC];
}

tcp_info tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// TCP's own bound on a round trip (RFC 6298), without the kernel's floor and back-off.
Duration answer_time(int socket) {
  const tcp_info info = tcp_info_of(socket);
  return std::chrono::microseconds(info.tcpi_rtt + int64_t{4} * info.tcpi_rttvar);
}

}  // namespace

void TcpChannel::attach(Poller& poller, Fd socket) {
  try_socket_option(socket.get(), IPPROTO_TCP, kMinRetransmitOption, kMinRetransmitUs);
  try_socket_option(socket.get(), IPPROTO_TCP, kMaxRetransmitOption, kMaxRetransmitMs);
  try_socket_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kKernelPatienceMs);
  socket_.emplace(poller, std::move(socket), id_.packed());
}

TcpChannel::Moved TcpChannel::write(Time now) {
  std::array<iovec, kMaxPiecesPerWrite> pieces;
  const FrameQueue::Gathered gathered = queue_.gather(pieces, kTurnBytes);
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = gathered.pieces};
  const ssize_t result = ::sendmsg(socket_->get(), &message, MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN) return {.end = std::strerror(errno)};

  const size_t count = std::max<ssize_t>(result, 0);
  queue_.pop(count);
  written_bytes_ += count;
  if (!std::exchange(needs_checks_, true)) clock_.restart(now);
  const bool blocked = count < gathered.bytes;
  if (std::exchange(blocked_, blocked) != blocked) socket_->watch_output(blocked);
  return {count};
}

TcpChannel::Moved TcpChannel::read(Receiver& receiver, std::span<std::byte> scratch) {
  Moved total;
  for (bool more = true; more && total.bytes < kTurnBytes;) {
    const Moved moved = read_once(receiver, scratch, more);
    total = {total.bytes + moved.bytes, moved.end};
  }
  return total;
}

// One call takes the rest of a body, straight to its place, and the frames that follow it.
TcpChannel::Moved TcpChannel::read_once(Receiver& receiver, std::span<std::byte> scratch,
                                        bool& more) {
  more = false;
  std::span<std::byte> room = parser_.body_room();
  if (room.size() > kTurnBytes) {
    room = room.first(kTurnBytes);
    scratch = {};
  }
  std::array pieces{iovec{room.data(), room.size()}, iovec{scratch.data(), scratch.size()}};
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t result = room.empty() ? ::recv(socket_->get(), scratch.data(), scratch.size(), 0)
                                      : ::recvmsg(socket_->get(), &message, 0);
  if (result == 0) return {.end = "the peer closed it"};
  if (result < 0) return {.end = errno == EAGAIN ? nullptr : std::strerror(errno)};

  const auto count = static_cast<size_t>(result);
  const size_t of_body = std::min(count, room.size());
  if (of_body > 0) parser_.body_arrived(of_body, receiver);
  if (!parser_.feed(scratch.first(count - of_body), receiver))
    return {count, "a frame was damaged, or was refused"};
  more = count == room.size() + scratch.size();
  return {count};
}

void TcpChannel::read_remains(Receiver& receiver, std::span<std::byte> scratch) {
  for (uint64_t left = queued_in_kernel(socket_->get(), SIOCINQ); left > 0;) {
    const Moved moved = read(receiver, scratch);
    if (moved.end != nullptr || moved.bytes == 0) return;
    left -= std::min<uint64_t>(left, moved.bytes);
  }
}

uint64_t TcpChannel::unacknowledged_bytes() const {
  return needs_checks_ ? queued_in_kernel(socket_->get(), SIOCOUTQ) : 0;
}

// With nothing in the device, whatever TCP keeps back waits for the peer or the path.
std::optional<uint64_t> TcpChannel::departing_bytes() const {
  if (!connected()) return 0;
  const uint64_t unsent = queued_in_kernel(socket_->get(), SIOCOUTQNSD);
  const uint64_t in_device = queued_in_device(socket_->get());
  if (queue_.bytes() + unsent + in_device == 0) return std::nullopt;
  return in_device > 0 ? queue_.bytes() + unsent + in_device : 0;
}

// Progress is read from the kernel, so a pause of this process does not look like a stall.
TcpChannel::Health TcpChannel::check(Time now, Duration dead_path_timeout) {
  const uint64_t outstanding = unacknowledged_bytes();
  // The Welcome was not counted as written, and may be outstanding.
  const uint64_t acknowledged = written_bytes_ - std::min(outstanding, written_bytes_);
  if (std::exchange(acknowledged_bytes_, acknowledged) != acknowledged) clock_.restart(now);
  if (id_.lane == Lane::kBulk && throttle_.regulate(socket_->get(), now)) clock_.restart(now);
  needs_checks_ = outstanding > 0;
  if (!needs_checks_) return Health::kIdle;
  if (clock_.silence(now) >= dead_path_timeout && path_is_silent()) return Health::kDead;
  return clock_.take_report(now) ? Health::kStalled : Health::kWaiting;
}

// Behind a long queue every answer is slow. To call that silence would have the data sent twice.
bool TcpChannel::is_silent(Time now, Duration longest_answer_time) const {
  if (!needs_checks_ || !clock_.is_silent(now, Duration::zero())) return false;
  return clock_.is_silent(now, std::min(answer_time(socket_->get()), longest_answer_time));
}

// The machine of a reader that is merely paused answers every probe of its closed window.
bool TcpChannel::path_is_silent() const {
  const tcp_info info = tcp_info_of(socket_->get());
  return info.tcpi_retransmits >= 2 || info.tcpi_probes >= 2;
}

}  // namespace lc::net
