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

constexpr Duration kLongRoundTrip = 300ms;
// A queue delivers steadily. After a stall, the late answers all come at once.
constexpr uint32_t kSamplesToBegin = 3;
// A verdict can bear about this much on the way to one node.
constexpr Duration kLongestAge = 170ms;
constexpr Duration kTimeToDrain = 4s;
constexpr Duration kRest = 30s;

// The kernel sends up to 64 KiB at a time and then waits, so a lower limit would take long to undo.
constexpr uint64_t kLeastBytesPerS = 48 * kKiB;
constexpr uint64_t kMostBytesPerS = 32 * kMiB;

uint64_t per_second(uint64_t bytes, Duration time) { return bytes * 1s / time; }

}  // namespace

bool SendThrottle::regulate(int socket, Time now) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const uint64_t packet_bytes = info.tcpi_snd_mss;
  const uint32_t delivered =
      info.tcpi_delivered - std::exchange(delivered_packets_, info.tcpi_delivered);
  const uint32_t in_flight =
      info.tcpi_unacked - info.tcpi_sacked - info.tcpi_lost + info.tcpi_retrans;

  const std::optional<uint64_t> before = limit_;
  observe(now, {delivered * packet_bytes, in_flight * packet_bytes,
                std::chrono::microseconds(info.tcpi_rtt)});
  if (limit_ != before)
    try_socket_option(socket, SOL_SOCKET, SO_MAX_PACING_RATE, limit_ ? *limit_ : -1);
  return limit_ && in_flight == 0;
}

void SendThrottle::observe(Time now, const Sample& sample) {
  const Duration age = age_of_oldest(now, sample);
  if (limit_) return steer(now, sample, age);
  if (sample.delivered_bytes == 0 || now < resting_until_) return;
  const bool is_long = std::min(sample.round_trip, 2 * age) >= kLongRoundTrip;
  long_round_trips_ = is_long ? long_round_trips_ + 1 : 0;
  if (long_round_trips_ == kSamplesToBegin) begin(now, sample);
}

// Of the bytes that were in flight at the last sample.
Duration SendThrottle::age_of_oldest(Time now, const Sample& sample) {
  const Duration age = marks_.empty() ? 0s : now - marks_.front().at;
  delivered_bytes_ += sample.delivered_bytes;
  const uint64_t sent_bytes = delivered_bytes_ + sample.in_flight_bytes;
  // Bytes that turn out to be lost are taken off the newest.
  Time sent_at = now;
  for (; !marks_.empty() && marks_.back().sent_bytes >= sent_bytes; marks_.pop_back())
    sent_at = marks_.back().at;
  marks_.push_back({sent_at, sent_bytes});
  while (!marks_.empty() && marks_.front().sent_bytes <= delivered_bytes_) marks_.pop_front();
  return age;
}

// With a small share of the present rate. The round trip may still be growing, and then overstates
// that.
void SendThrottle::begin(Time now, const Sample& sample) {
  const uint64_t rate = std::min(per_second(sample.in_flight_bytes, sample.round_trip),
                                 per_second(sample.delivered_bytes, kStallCheckPeriod));
  limit_ = std::max(kLeastBytesPerS, rate / 8);
  long_round_trips_ = 0;
  short_at_ = now;
  cut_shows_from_ = now + sample.round_trip;
}

void SendThrottle::steer(Time now, const Sample& sample, Duration age) {
  if (age > kLongestAge && now - age > cut_shows_from_) {
    limit_ = std::max(kLeastBytesPerS, *limit_ / 2);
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
