#include "net/tcp_channel.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "base/clock.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace lc::net {
namespace {

// A turn takes about 100 us, which is how long a large body can hold up a small frame.
constexpr size_t kTurnBytes = 512 * kKiB;
constexpr size_t kMaxPiecesPerWrite = 128;
// Less is not worth passing to another core.
constexpr size_t kLeastDeferredBytes = 16 * kKiB;
constexpr size_t kShortPacketsPerTurn = 32;
// Rare damage or resets seldom strike the first part twice in a row.
constexpr uint32_t kFruitlessResumes = 2;

// A peer that only sends is acknowledged after this much, which bounds what it keeps.
constexpr uint64_t kMostUntoldBytes = kMiB;
constexpr uint64_t kMostUntoldFrames = 256;

// TCP_RTO_MAX_MS, of Linux 6.15. Otherwise a flow that loses out on a full link backs off for
// minutes.
constexpr int kMaxRetransmitOption = 44;
constexpr int kMaxRetransmitMs = 1000;
// With retries that close, the kernel would give up after 14 s. This is 17 days, to outlast a
// paused reader, and still 17 minutes where the kernel counts it in 32 bits of microseconds.
constexpr int kKernelTimeoutMs = 1'500'000'000;

// Packets that TCP has let go and the card has not sent yet, with their bookkeeping.
uint64_t queued_in_device(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_WMEM_ALLOC];
}

}  // namespace

void TcpChannel::attach(Poller& poller, Fd socket, bool relayed, Time now) {
  disconnect(now);
  try_socket_option(socket.get(), IPPROTO_TCP, kMaxRetransmitOption, kMaxRetransmitMs);
  try_socket_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kKernelTimeoutMs);
  // A new socket has room for this. If it fails, so does the next read.
  const FramePrefix opening =
      queue_.resume_frame(parser_.received(), {parser_.kept_bytes(), limit_.is_short()});
  const bool was_reset = send_some(socket.get(), bytes_of(opening)) < 0;
  connection_.emplace(poller, std::move(socket), id_.packed());
  connection_->relayed = relayed;
  connection_->was_reset = was_reset;
  connection_->resuming = queue_.in_flight();
  connection_->written_bytes = sizeof(FramePrefix);
  needs_checks_ = true;
  clock_.restart(now);
}

void TcpChannel::disconnect(Time now) {
  if (!connected()) return;
  // The peer may have what was being written. What was being read will be sent again.
  if (std::exchange(busy_, false)) {
    if (const DeferredIo::Outcome outcome = io_.await(); outcome.wrote) note_written(outcome, now);
  }
  failed_attempts_ =
      data_unacknowledged() || parser_.broken() ? failed_attempts() : FailedAttempts{};
  if (failed_attempts_.connections++ == 0) failed_attempts_.since = now;
  failed_attempts_.crawling |= failed_attempts_.connections > 1 && connection_->held_up &&
                               connection_->progress_bytes > 2 * kShortestPacketBytes;
  data_moved_then_ = data_moved();
  // Short packets are to blame only if not even one of them has arrived.
  if (connection_->held_up &&
      (!limit_.is_short() || connection_->progress_bytes < limit_.payload_bytes())) {
    limit_.step_down(now);
  }
  reset_on_close(socket());
  connection_.reset();
  parser_.restart();
  await_answer(now);
}

void TcpChannel::handle_end(Time now) {
  if (!connected()) return;
  // One that has yet to resume has carried no frames.
  if (!connection_->resuming) confirmed_ = queue_.acknowledged();
  // Relayed ones end whenever two dials cross, and do so on a path that is known to be dead.
  ended_directly_ = !relayed();
  disconnect(now);
}

void TcpChannel::rest(Time now) {
  disconnect(now);
  queue_.withdraw_bodies();
  parser_.drop_parts();
  failed_attempts_ = {};
  needs_checks_ = false;
}

uint64_t TcpChannel::data_moved() const {
  return std::min(queue_.acknowledged(), pushed_at_last_data_) + resumed_at_.second +
         data_received() + parser_.kept_bytes();
}

void TcpChannel::queue(ByteView head, Body body) {
  push(head, std::move(body), FrameKind::kData);
  pushed_at_last_data_ = queue_.pushed();
}

void TcpChannel::queue_keepalive() {
  if (connected() && queue_.bytes() == 0) push({}, {}, FrameKind::kAcknowledgement);
}

void TcpChannel::queue_acknowledgement_request() {
  if (!data_unacknowledged() || pushed_at_last_request_ > pushed_at_last_data_) return;
  push({}, {}, FrameKind::kAcknowledgementRequest);
  pushed_at_last_request_ = queue_.pushed();
}

void TcpChannel::queue_overdue_acknowledgement() {
  if (std::exchange(acknowledgement_is_old_, owes_acknowledgement()))
    push({}, {}, FrameKind::kAcknowledgement);
}

void TcpChannel::push(ByteView head, Body body, FrameKind kind) {
  told_ = parser_.received();
  untold_bytes_ = 0;
  acknowledgement_is_old_ = false;
  queue_.push(head, std::move(body), kind, told_);
}

bool TcpChannel::can_write() const {
  return connected() && !connection_->blocked && !connection_->resuming && queue_.bytes() > 0;
}

bool TcpChannel::drained() const { return !data_unacknowledged() && !can_write(); }

void TcpChannel::await_answer(Time now) {
  if (!std::exchange(needs_checks_, true)) clock_.restart(now);
}

// MSG_EOR keeps the kernel from joining writes. Unlike a small MSS it can be undone, and it also
// gets past a filter that sees packets before the card has cut them up.
TcpChannel::Moved TcpChannel::write(Time now) {
  if (!sends_short_packets()) return write_once(kTurnBytes, 0, now);
  Moved total;
  for (size_t packets = 0; packets < kShortPacketsPerTurn; ++packets) {
    const Moved moved = write_once(limit_.payload_bytes(), MSG_EOR, now);
    total = {total.bytes + moved.bytes, moved.end};
    if (moved.end != nullptr || !can_write()) break;
  }
  return total;
}

TcpChannel::Moved TcpChannel::write_once(size_t most_bytes, int flags, Time now) {
  std::array<iovec, kMaxPiecesPerWrite> pieces;
  std::array<FilePlace, kMaxPiecesPerWrite> places;
  const FrameQueue::Gathered gathered = queue_.gather(pieces, most_bytes, places);
  const ssize_t result =
      write_pieces(socket(), std::span(pieces).first(gathered.pieces), places, flags);
  return note_written({.offered_bytes = gathered.bytes, .result = result, .error = errno}, now);
}

TcpChannel::Moved TcpChannel::note_written(DeferredIo::Outcome outcome, Time now) {
  if (outcome.result < 0 && outcome.error != EAGAIN) return {.end = std::strerror(outcome.error)};
  const size_t count = std::max<ssize_t>(outcome.result, 0);
  connection_->written_bytes += count;
  if (data_unwritten()) connection_->data_end_bytes = connection_->written_bytes;
  queue_.pop(count);
  await_answer(now);
  const bool blocked = count < outcome.offered_bytes;
  if (std::exchange(connection_->blocked, blocked) != blocked)
    connection_->socket.watch(blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
  return {count};
}

TcpChannel::Moved TcpChannel::read(Receiver& receiver, std::span<std::byte> scratch,
                                   bool leave_long_body) {
  Moved total{.more = true};
  while (total.more && total.bytes < kTurnBytes) {
    if (leave_long_body && has_long_read()) break;
    const Moved moved = read_once(receiver, scratch);
    total = {total.bytes + moved.bytes, moved.end, moved.closed, moved.more};
  }
  return note_read(total);
}

TcpChannel::Moved TcpChannel::note_read(Moved moved) {
  // Among loss the peer's window is a packet or two, and it must not wait for a delayed answer.
  if (sends_short_packets()) try_socket_option(socket(), IPPROTO_TCP, TCP_QUICKACK, 1);
  connection_->read_bytes += moved.bytes;
  untold_bytes_ += moved.bytes;
  take_feedback();
  if (malformed_) moved.end = "the peer acknowledged what was never sent";
  return moved;
}

bool TcpChannel::has_long_write() const {
  return can_write() && !sends_short_packets() && queue_.bytes() >= kLeastDeferredBytes;
}

bool TcpChannel::has_long_read() const {
  return connected() && parser_.body_room_bytes() >= kLeastDeferredBytes;
}

DeferredIo& TcpChannel::defer_write() {
  std::array<iovec, kMaxPiecesPerWrite> pieces;
  std::array<FilePlace, kMaxPiecesPerWrite> places;
  const size_t count = queue_.gather(pieces, kTurnBytes, places).pieces;
  io_.prepare_write(socket(), std::span(pieces).first(count), std::span(places).first(count),
                    queue_.copied());
  busy_ = true;
  return io_;
}

DeferredIo& TcpChannel::defer_read() {
  const std::span<std::byte> room = parser_.body_room();
  io_.prepare_read(socket(), room.first(std::min(room.size(), kTurnBytes)), parser_.body());
  busy_ = true;
  return io_;
}

TcpChannel::Moved TcpChannel::take_outcome(Receiver& receiver, Time now) {
  const DeferredIo::Outcome outcome = io_.await();
  busy_ = false;
  if (outcome.wrote) return note_written(outcome, now);
  const ByteView scratch = io_.scratch();
  return note_read(parse(outcome, outcome.offered_bytes - scratch.size(), scratch, receiver));
}

void TcpChannel::take_feedback() {
  const FrameParser::Feedback feedback = parser_.take_feedback();
  malformed_ |= !queue_.acknowledge(feedback.received);
  if (feedback.resumed) resume(*feedback.resumed, monotonic_now());
  const bool much =
      untold_bytes_ >= kMostUntoldBytes || parser_.received() >= told_ + kMostUntoldFrames;
  if (feedback.wants_acknowledgement || (much && owes_acknowledgement()))
    push({}, {}, FrameKind::kAcknowledgement);
}

// What holds up the peer's long packets is likely to hold up ours next.
void TcpChannel::resume(Resume peers, Time now) {
  if (peers.short_packets && !limit_.is_short()) limit_.step_down(now);
  if (!std::exchange(connection_->resuming, false)) return;
  queue_.rewind(peers.kept_bytes);
  confirmed_ = queue_.acknowledged();
  const std::pair at(queue_.acknowledged(), peers.kept_bytes);
  const bool fruitless = std::exchange(resumed_at_, at) == at && data_unacknowledged();
  fruitless_resumes_ = fruitless ? fruitless_resumes_ + 1 : 0;
  if (fruitless_resumes_ < kFruitlessResumes) return;
  fruitless_resumes_ = 0;
  limit_.step_down(now);
}

// One call takes the rest of a body, straight to its place, and the frames that follow it.
TcpChannel::Moved TcpChannel::read_once(Receiver& receiver, std::span<std::byte> scratch) {
  std::span<std::byte> room = parser_.body_room();
  if (room.size() > kTurnBytes) {
    room = room.first(kTurnBytes);
    scratch = {};
  }
  std::array pieces{iovec{room.data(), room.size()}, iovec{scratch.data(), scratch.size()}};
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t result = room.empty() ? ::recv(socket(), scratch.data(), scratch.size(), 0)
                                      : ::recvmsg(socket(), &message, 0);
  Moved moved = parse({.result = result, .error = errno}, room.size(), scratch, receiver);
  moved.more = moved.end == nullptr && moved.bytes == room.size() + scratch.size();
  return moved;
}

TcpChannel::Moved TcpChannel::parse(DeferredIo::Outcome outcome, size_t room_bytes,
                                    ByteView scratch, Receiver& receiver) {
  const ssize_t result = outcome.result;
  if (result == 0 && connection_->was_reset) return {.end = std::strerror(ECONNRESET)};
  if (result == 0) return {.end = "the peer closed it", .closed = true};
  if (result < 0) return {.end = outcome.error == EAGAIN ? nullptr : std::strerror(outcome.error)};

  const auto count = static_cast<size_t>(result);
  const size_t of_body = std::min(count, room_bytes);
  if (of_body > 0) parser_.body_arrived(of_body, receiver, outcome.body_checksum);
  if (!parser_.feed(scratch.first(count - of_body), receiver))
    return {count, parser_.refused() ? "a frame was refused" : "a frame was damaged"};
  return {count};
}

void TcpChannel::read_remains(Receiver& receiver, std::span<std::byte> scratch) {
  if (busy_) take_outcome(receiver, monotonic_now());
  for (uint64_t left = queued_in_kernel(socket(), SIOCINQ); left > 0;) {
    const Moved moved = read(receiver, scratch);
    if (moved.end != nullptr || moved.bytes == 0) return;
    left -= std::min<uint64_t>(left, moved.bytes);
  }
}

uint32_t TcpChannel::packet_bytes() const {
  constexpr uint32_t kIpAndTcpHeaderBytes = 40;
  int segment_bytes = 0;
  socklen_t size = sizeof segment_bytes;
  ::getsockopt(socket(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &size);
  return segment_bytes + kIpAndTcpHeaderBytes;
}

// With nothing in the device, whatever TCP keeps back waits for the peer or the path.
std::optional<uint64_t> TcpChannel::departing_bytes() const {
  if (!connected()) return 0;
  const uint64_t in_device = queued_in_device(socket());
  // To ask for more would be to wait for the thread that has the socket.
  if (busy_) return in_device > 0 ? queue_.bytes() + in_device : 0;
  if (in_device == 0 && queue_.bytes() > 0) return 0;
  const uint64_t unsent = queued_in_kernel(socket(), SIOCOUTQNSD);
  if (unsent + in_device == 0) return std::nullopt;
  return in_device > 0 ? queue_.bytes() + unsent + in_device : 0;
}

}  // namespace lc::net
