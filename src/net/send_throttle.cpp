#include "net/send_throttle.hpp"

#include <linux/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "net/socket.hpp"
#include "net/stall_clock.hpp"

namespace lc::net {

namespace {

using namespace std::chrono_literals;

// The first sample after a link has narrowed may already show a round trip of one period.
constexpr Duration kShortRoundTrip = kStallCheckPeriod + 5ms;
constexpr Duration kLongRoundTrip = 300ms;
constexpr uint64_t kSamplesToDrain = 4;
// A queue delivers steadily. After a stall, the late answers all come at once.
constexpr uint32_t kSamplesToBegin = 2;
// A verdict can bear about this much on the way to one node.
constexpr Duration kLongestAge = 170ms;
constexpr Duration kTimeToDrain = 4s;
constexpr Duration kRest = 30s;

// The kernel sends up to 64 KiB at a time and then waits, so a lower limit would take long to undo.
constexpr uint64_t kLeastBytesPerS = 48 * kKiB;
constexpr uint64_t kMostBytesPerS = 32 * kMiB;

uint64_t per_second(uint64_t bytes, Duration time) { return bytes * 1s / time; }

}  // namespace

bool SendThrottle::regulate(int socket, Time now, size_t most_packet_bytes) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const uint64_t packet_bytes = std::min<uint64_t>(info.tcpi_snd_mss, most_packet_bytes);
  const uint32_t delivered =
      info.tcpi_delivered - std::exchange(delivered_packets_, info.tcpi_delivered);
  const uint32_t in_flight =
      info.tcpi_unacked - info.tcpi_sacked - info.tcpi_lost + info.tcpi_retrans;

  const std::optional<uint64_t> before = limit_;
  observe(now, {delivered * packet_bytes, in_flight * packet_bytes,
                std::chrono::microseconds(info.tcpi_rtt)});
  if (limit_ != before)
    try_socket_option(socket, SOL_SOCKET, SO_MAX_PACING_RATE, limit_ ? *limit_ : -1);
  const bool window_closed = info.tcpi_backoff > 0 && info.tcpi_snd_wnd < packet_bytes;
  return limit_ && in_flight == 0 && !window_closed;
}

void SendThrottle::observe(Time now, const Sample& sample) {
  const Mark oldest = mark(now, sample);
  if (limit_) return steer(now, sample, oldest);
  if (sample.delivered_bytes == 0 || now < resting_until_) return;
  queue_samples_ = shows_queue(sample, oldest, now) ? queue_samples_ + 1 : 0;
  if (queue_samples_ < kSamplesToBegin) return;
  limit_ = std::max(kLeastBytesPerS, rate_since(oldest, now) / 8);
  queue_samples_ = 0;
  short_at_ = now;
  cut_shows_from_ = now + sample.round_trip;
}

SendThrottle::Mark SendThrottle::mark(Time now, const Sample& sample) {
  delivered_bytes_ += sample.delivered_bytes;
  const uint64_t sent_bytes = delivered_bytes_ + sample.in_flight_bytes;
  Mark newest{now, sent_bytes, delivered_bytes_, sample.round_trip};
  const Mark oldest = marks_.empty() ? newest : marks_.front();
  // Bytes that turn out to be lost are taken off the newest.
  for (; !marks_.empty() && marks_.back().sent_bytes >= sent_bytes; marks_.pop_back())
    newest = marks_.back();
  newest.sent_bytes = sent_bytes;
  marks_.push_back(newest);
  std::erase_if(marks_, [&](const Mark& each) { return each.sent_bytes <= delivered_bytes_; });
  return oldest;
}

uint64_t SendThrottle::rate_since(const Mark& oldest, Time now) const {
  return per_second(delivered_bytes_ - oldest.delivered_bytes,
                    std::max<Duration>(now - oldest.at, 1ms));
}

// A link that has just narrowed must be caught early. While its queue is kept full, small packets
// find no room in it at all.
bool SendThrottle::shows_queue(const Sample& sample, const Mark& oldest, Time now) {
  const Duration age = now - oldest.at;
  // The smoothed round trip needs several answers to rise, and each may be for 64 KiB.
  const bool slow = age > kStallCheckPeriod * 3 / 2 || sample.round_trip > kShortRoundTrip;
  const bool narrowed = age > 0s && slow && oldest.round_trip < kShortRoundTrip &&
                        sample.in_flight_bytes > kSamplesToDrain * sample.delivered_bytes;
  return narrowed || std::min(sample.round_trip, 2 * age) >= kLongRoundTrip;
}

void SendThrottle::steer(Time now, const Sample& sample, const Mark& oldest) {
  const Duration age = now - oldest.at;
  if (age > kLongestAge && oldest.at > cut_shows_from_) {
    limit_ = std::max(kLeastBytesPerS, std::min(*limit_, rate_since(oldest, now)) / 2);
    cut_shows_from_ = now;
  }
  if (sample.delivered_bytes == 0) return;
  const uint64_t rate = per_second(sample.delivered_bytes, kStallCheckPeriod);
  if (age <= kLongestAge) short_at_ = now;
  if (age == 0s && sample.in_flight_bytes == 0) {
    limit_ = std::max(*limit_, rate + rate / 4);  // The path took that, and kept none of it.
  }
  if (age == 0s || (age <= kLongestAge / 2 && rate > *limit_ / 2)) *limit_ += *limit_ / 16;
  if (now - short_at_ > kTimeToDrain) resting_until_ = now + kRest;
  if (now < resting_until_ || *limit_ > kMostBytesPerS) limit_.reset();
}

}  // namespace lc::net
