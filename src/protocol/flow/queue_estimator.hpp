#pragma once

// Estimates the queueing delay on a node's incoming link from one-way delays, as LEDBAT does. It
// uses the stamps of ordinary messages, and sends none of its own.
//
// A stamp's *lag* is how far it is behind this node's clock: the one-way delay plus an unknown
// clock offset. The excess over that peer's least lag is time spent waiting, and the least lags of
// the two directions add up to the round trip. Three kinds of waiting are not this link's queue,
// and are subtracted: behind the sender's own backlog, for this node's engine to read, and through
// a long silence. (A queue delivers steadily. After a machine has stalled, everything comes at
// once.)

#include <algorithm>
#include <array>

#include "base/flat_map.hpp"
#include "protocol/core/link_profile.hpp"
#include "protocol/flow/pacing.hpp"
#include "protocol/flow/rate_meter.hpp"

namespace lc::protocol {

class QueueEstimator {
 public:
  void observe(Time now, JobRank from, const Stamp& stamp, uint64_t payload_bytes);
  void handle_caught_up(Time time) { caught_up_ = time; }
  // Fills in what is known of the way from that peer.
  void report(JobRank peer, Stamp& stamp);

  const LinkProfile& profile() const { return profile_; }
  double recent_bytes_per_ns() const { return rate_.recent(); }

  // The least of the latest few payloads, so that one slow sender does not count.
  Duration queue_delay() const { return std::ranges::min(delays_); }
  // The part of it that this node's own payloads do not explain: it is other people's traffic.
  Duration foreign_delay() const { return std::ranges::min(foreign_delays_); }
  // Whether enough has arrived for the rest to mean anything.
  bool ready() const { return profile_.knows_rate(); }
  Duration round_trip() const { return round_trip_; }
  // The means of the latest payloads, and of what their senders had ahead of them.
  uint64_t payload_bytes() const { return payload_bytes_; }
  uint64_t backlog_bytes() const { return backlog_bytes_; }
  Duration time_for(uint64_t bytes) const { return profile_.time_for(bytes); }
  uint64_t bytes_in(Duration time) const { return profile_.bytes_in(time); }

 private:
  static constexpr size_t kSamples = 3;

  struct Arrival {
    Time at;
    uint64_t bytes;
  };
  // What arrived while one payload was queued.
  struct Meanwhile {
    uint64_t payloads = 0;
    uint64_t bytes = 0;
    Duration longest_silence{0};
  };
  struct Path {
    Duration least_lag;
    Time heard;
    Stamp::ShortDuration unreported_delay{0};
  };

  Duration excess_lag(Time now, JobRank from, const Stamp& stamp);
  Meanwhile arrivals_since(Time since, Time now) const;

  FlatMap<Path> paths_;  // By peer.
  Time caught_up_{0};
  Duration round_trip_{0};
  uint64_t round_trips_ = 0;
  std::array<Duration, kSamples> delays_{};
  std::array<Duration, kSamples> foreign_delays_{};
  std::array<Arrival, 64> arrivals_{};
  uint64_t payloads_ = 0;
  uint64_t payload_bytes_ = 0;
  uint64_t backlog_bytes_ = 0;

  Time last_payload_{0};
  RateMeter rate_;
  LinkProfile profile_;
};

}  // namespace lc::protocol
