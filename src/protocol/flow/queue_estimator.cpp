#include "protocol/flow/queue_estimator.hpp"

#include <algorithm>
#include <utility>

namespace lc::protocol {

namespace {

// A least lag rises by one part in this many of the time that passes: more than clocks drift.
constexpr int kDriftDivisor = 4096;
constexpr int kSmoothing = 16;
// Of any measured time. Anything more is a link that has been idle, or nonsense from a peer.
constexpr Duration kLongest = std::chrono::milliseconds(100);

uint64_t smoothed(uint64_t mean, uint64_t sample) {
  return (mean * (kSmoothing - 1) + sample) / kSmoothing;
}

// Stamps come off the wire, so arithmetic on them must not overflow.
Duration bounded(Duration time) {
  return std::clamp(time, Duration::min() / 8, Duration::max() / 8);
}

}  // namespace

void QueueEstimator::observe(Time now, JobRank from, const Stamp& stamp, uint64_t payload_bytes) {
  const bool timed = stamp.sent != kNever;
  const Duration excess = timed ? excess_lag(now, from, stamp) : Duration::zero();
  if (payload_bytes == 0) return;
  if (!timed) {  // The latest delays stand.
    arrivals_[payloads_ % arrivals_.size()] = {now, payload_bytes};
    return rate_.observe(now, caught_up_, payload_bytes, /*after_idleness=*/false);
  }
  const Duration waited = std::max(Duration::zero(), excess - time_for(stamp.bytes));
  const Meanwhile meanwhile = arrivals_since(now - waited, now);
  const Duration stall =
      meanwhile.longest_silence > waited / 2 ? meanwhile.longest_silence : Duration::zero();
  const Duration queued = waited - std::max({time_for(payload_bytes), stall, now - caught_up_});
  delays_[payloads_ % kSamples] = queued;
  foreign_delays_[payloads_ % kSamples] =
      meanwhile.payloads < arrivals_.size() ? queued - time_for(meanwhile.bytes) : Duration::zero();
  arrivals_[payloads_ % arrivals_.size()] = {now, payload_bytes};
  payload_bytes_ = smoothed(payload_bytes_, payload_bytes);
  backlog_bytes_ = smoothed(backlog_bytes_, stamp.bytes);
  ++payloads_;
  const Duration own = waited - std::max(time_for(payload_bytes), now - caught_up_);
  paths_.find_or_add(from).unreported_delay =
      std::clamp<Duration>(own, Duration(1), std::chrono::seconds(1));
  const bool idle = now - std::exchange(last_payload_, now) > excess + 2 * round_trip_;
  rate_.observe(now, std::max(caught_up_, now - excess), payload_bytes, idle);
  profile_.bytes_per_ns = rate_.best();
}

void QueueEstimator::report(JobRank peer, Stamp& stamp) {
  if (!paths_.find(peer)) return;
  Path& path = paths_.find_or_add(peer);
  stamp.least_lag = path.least_lag;
  stamp.delay = std::exchange(path.unreported_delay, {});
}

Duration QueueEstimator::excess_lag(Time now, JobRank from, const Stamp& stamp) {
  const Duration lag = now - bounded(stamp.sent);
  Path& path = paths_.find_or_add(from, {lag, now});
  path = {std::min(lag, path.least_lag + (now - path.heard) / kDriftDivisor), now,
          path.unreported_delay};
  if (stamp.least_lag != Stamp::kUnknown) {
    const Duration both_ways =
        std::clamp(path.least_lag + bounded(stamp.least_lag), Duration::zero(), kLongest);
    round_trip_ += (both_ways - round_trip_) / kSmoothing;
    if (++round_trips_ == 3 * kSmoothing || round_trip_ < profile_.round_trip)
      profile_.round_trip = round_trip_;
  }
  return lag - path.least_lag;
}

// What is older than the record counts as silence, so a very long queue is underestimated.
QueueEstimator::Meanwhile QueueEstimator::arrivals_since(Time since, Time now) const {
  Meanwhile meanwhile;
  Time later = now;
  for (uint64_t age = 1; age <= std::min<uint64_t>(payloads_, arrivals_.size()); ++age) {
    const Arrival& arrival = arrivals_[(payloads_ - age) % arrivals_.size()];
    if (arrival.at <= since) break;
    ++meanwhile.payloads;
    meanwhile.bytes += arrival.bytes;
    meanwhile.longest_silence = std::max(meanwhile.longest_silence, later - arrival.at);
    later = arrival.at;
  }
  meanwhile.longest_silence = std::max(meanwhile.longest_silence, later - since);
  return meanwhile;
}

}  // namespace lc::protocol
