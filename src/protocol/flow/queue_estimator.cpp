#include "protocol/flow/queue_estimator.hpp"

#include <algorithm>
#include <utility>

namespace lc::protocol {

namespace {

// A least lag rises by one part in this many of the time that passes: more than clocks drift.
constexpr int kDriftDivisor = 4096;
constexpr int kSmoothing = 16;
constexpr uint64_t kBatchPayloads = 16;
// Or every batch of large pieces would span the program's computing between two vectors.
constexpr uint64_t kBatchBytes = 2 * kMiB;
constexpr size_t kOutliers = 6;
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
    return measure_rate(now, payload_bytes);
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
  measure_rate(now, payload_bytes);
  if (ready()) idle_round_trip_ = std::min(idle_round_trip_.value_or(round_trip_), round_trip_);
}

Duration QueueEstimator::least_lag(JobRank peer) const {
  const Path* path = paths_.find(peer);
  return path ? path->least_lag : Stamp::kUnknown;
}

Duration QueueEstimator::time_for(uint64_t bytes) const {
  if (!ready()) return Duration::zero();
  return Duration(static_cast<int64_t>(std::min<double>(bytes / bytes_per_ns_, kLongest.count())));
}

Duration QueueEstimator::excess_lag(Time now, JobRank from, const Stamp& stamp) {
  const Duration lag = now - bounded(stamp.sent);
  Path& path = paths_.find_or_add(from, {lag, now});
  path = {std::min(lag, path.least_lag + (now - path.heard) / kDriftDivisor), now};
  if (stamp.least_lag != Stamp::kUnknown) {
    const Duration both_ways =
        std::clamp(path.least_lag + bounded(stamp.least_lag), Duration::zero(), kLongest);
    round_trip_ += (both_ways - round_trip_) / kSmoothing;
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

// Few batches find the link busy throughout, so the rate is one of the best of many. A batch starts
// when its first bytes may have come, or reading in a rush would look like a fast link.
void QueueEstimator::measure_rate(Time now, uint64_t bytes) {
  batch_bytes_ += bytes;
  ++payloads_;
  if (++batch_payloads_ < kBatchPayloads && batch_bytes_ < kBatchBytes) return;
  batch_payloads_ = 0;
  const Duration took = std::max(Duration(1), now - std::exchange(batch_start_, caught_up_));
  batch_rates_[++batches_ % batch_rates_.size()] =
      1.0 * std::exchange(batch_bytes_, 0) / took.count();
  auto rates = batch_rates_;
  std::ranges::nth_element(rates, rates.begin() + kOutliers, std::greater());
  bytes_per_ns_ = rates[kOutliers];
}

}  // namespace lc::protocol
