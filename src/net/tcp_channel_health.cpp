// How a channel tells whether its connection still moves. tcp_channel.cpp moves its frames.

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "net/socket.hpp"
#include "net/tcp_channel.hpp"

namespace lc::net {
namespace {

// Of IP and TCP, with timestamps.
constexpr uint32_t kUsualHeaderBytes = 52;
constexpr uint32_t kJumboFrameBytes = 9000;
// Half of what the kernel sends as one packet on a quick path.
constexpr uint64_t kLargeWindowBytes = 32 * kKiB;

tcp_info tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// TCP's own bound on a round trip (RFC 6298), without the kernel's floor and back-off.
Duration answer_time(const tcp_info& info) {
  return std::chrono::microseconds(info.tcpi_rtt + int64_t{4} * info.tcpi_rttvar);
}

// The machine of a reader that is merely paused answers every probe of its closed window.
bool awaits_answer(const tcp_info& info) { return info.tcpi_unacked > 0 || info.tcpi_probes > 0; }

bool is_window_closed(const tcp_info& info) {
  return info.tcpi_unacked == 0 && info.tcpi_backoff > 0;
}

// A link that has just slowed down may have this connection's whole window in its queue. Each late
// answer then has the kernel fill the room that came free, so that no heartbeat finds any. Only
// deafness stops that at once: see SendThrottle for a queue that delivers often enough to be seen.
// A path that was slow before has no such window, and would take long to dial again.
bool may_flood(int socket, const tcp_info& info) {
  return std::chrono::microseconds(info.tcpi_rtt) < kStallCheckPeriod &&
         queued_in_kernel(socket, SIOCOUTQ) >=
             queued_in_kernel(socket, SIOCOUTQNSD) + kLargeWindowBytes;
}

}  // namespace

// Progress is read from the kernel, so a pause of this process does not look like a stall. What a
// relay's machine acknowledges proves nothing, so there only the peer's own bytes count, and it
// sends some at every check.
void TcpChannel::measure_progress(Time now) {
  const bool end_to_end = is_end_to_end();
  const uint64_t in_kernel = queued_in_kernel(socket(), end_to_end ? SIOCINQ : SIOCOUTQ);
  // The Welcome was not counted as written, and may be outstanding.
  const uint64_t written = connection_->written_bytes;
  const uint64_t progress =
      end_to_end ? connection_->read_bytes + in_kernel : written - std::min(in_kernel, written);
  const bool moved = std::exchange(connection_->progress_bytes, progress) != progress;
  if (moved) clock_.restart(now);
  connection_->held_up =
      !moved && !end_to_end && in_kernel + kUsualHeaderBytes > kShortestPacketBytes;
  const size_t most_bytes = sends_short_packets() ? limit_.payload_bytes() : SIZE_MAX;
  if (id_.is_bulk() && connection_->throttle.regulate(socket(), now, most_bytes) && !end_to_end)
    clock_.restart(now);
  needs_checks_ = end_to_end || in_kernel > 0;
}

TcpChannel::Health TcpChannel::check(Time now, Duration longest_answer_time) {
  if (!connected())
    return {.stalled = (ended_directly_ || data_may_be_missing()) && clock_.take_report(now)};
  if (busy_) return {};
  if (connection_->deaf) return check_deaf(now);
  measure_progress(now);
  const bool end_to_end = is_end_to_end();
  const bool data_here =
      end_to_end || data_unwritten() || connection_->progress_bytes < connection_->data_end_bytes;
  if (!data_here) confirmed_ = pushed_at_last_data_;
  if (!needs_checks_ || !clock_.is_silent(now, Duration::zero()))
    return check_receipts(now, !data_here);

  const tcp_info info = tcp_info_of(socket());
  const bool holds_data = data_unacknowledged() && data_here;
  Health health = check_receipts(now, !data_here || (!end_to_end && is_window_closed(info)));
  health.stalled = data_may_be_missing() && data_here && clock_.take_report(now);
  if (health.silent) return health;
  health.holds_data = holds_data;
  health.silence = clock_.silence(now);

  // Behind a long queue every answer is slow, and a new connection would only add to it. But lost
  // acknowledgements inflate TCP's idea of the round trip as well, and a ping tells the two apart.
  Duration usual = std::min(answer_time(info), longest_answer_time);
  const bool losing = !end_to_end && (info.tcpi_ca_state != TCP_CA_Open || limit_.is_short());
  if (losing && pinged_at_ >= now - health.silence) usual = std::min(usual, 2 * ping_trip_);
  health.silent = end_to_end ? clock_.is_silent(now, 2 * (usual + kStallCheckPeriod))
                             : clock_.is_silent(now, usual) && awaits_answer(info);
  // The first check that finds it silent has pings sent. If those get through, so do heartbeats.
  const bool pings_stall =
      std::exchange(was_silent_, health.silent) && pinged_at_ < now - health.silence;
  if (health.silent && pings_stall && !end_to_end && may_flood(socket(), info)) {
    connection_->deaf = set_deaf(socket(), true);
    health.may_flood = !connection_->deaf;
  }
  health.needs_ping = losing && !health.silent;
  return health;
}

// A new connection begins with a small window, so a dial gets the first chance: from the first pong
// until a later ping is answered. But a firewall may let only this connection through.
TcpChannel::Health TcpChannel::check_deaf(Time now) {
  Time& open_since = connection_->open_since;
  if (pinged_at_ > open_since) {
    connection_->deaf = !set_deaf(socket(), false);
    open_since = kNever;
  } else if (pinged_at_ >= now - clock_.silence(now)) {
    open_since = std::min(open_since, pinged_at_ + ping_trip_);
  }
  return {.stalled = clock_.take_report(now),
          .holds_data = true,
          .silence = clock_.silence(now),
          .silent = true};
}

void TcpChannel::handle_pong(Time pinged_at, Time now) {
  limit_.handle_pong(pinged_at, now);
  pinged_at_ = pinged_at;
  ping_trip_ = now - pinged_at;
}

TcpChannel::Health TcpChannel::check_receipts(Time now, bool handed_over) {
  ReceiptWatch& receipts = connection_->receipts;
  receipts.observe(now, pushed_at_last_data_, queue_.acknowledged(), handed_over);
  if (!receipts.stuck()) return {};
  return {.holds_data = true, .silence = now - receipts.moved_at(), .silent = true};
}

void TcpChannel::handle_receipt(Time asked_at, Receipt receipt, Time now) {
  if (connected()) connection_->receipts.handle_receipt(asked_at, receipt, now);
}

std::optional<Receipt> TcpChannel::receipt() const {
  if (!connected()) return Receipt{parser_.received()};
  if (busy_ || queued_in_kernel(socket(), SIOCINQ) > 0) return std::nullopt;
  return Receipt{parser_.received(), connection_->read_bytes};
}

std::optional<uint32_t> TcpChannel::begin_long_ping(Time pinged_at) {
  if (!connected() || !limit_.begin_ping(pinged_at)) return std::nullopt;
  const tcp_info info = tcp_info_of(socket());
  return limit_.ping_bytes(
      std::min({info.tcpi_snd_mss + kUsualHeaderBytes, info.tcpi_pmtu, kJumboFrameBytes}));
}

}  // namespace lc::net
