#pragma once

// Measures a node's link from the stamps of the messages that arrive. It sends none of its own.
//
// A stamp's *lag* is how far it is behind this node's clock: the one-way delay plus an unknown
// clock offset. As in LEDBAT, the excess over that peer's least lag is time spent waiting, and the
// least lags of the two directions add up to the round trip. Two parts of the excess are not spent
// in the network, and are subtracted: behind the sender's own backlog, and waiting for this node's
// engine to read.

#include "protocol/core/link_profile.hpp"
#include "protocol/flow/pacing.hpp"
#include "protocol/flow/rate_meter.hpp"

namespace lc::protocol {

class LinkMeter {
 public:
  // The way from one peer.
  struct Path {
    Duration least_lag = Stamp::kUnknown;
    Time heard{0};
  };

  // Returns how long a payload took to get through the network's queues, its own bytes included.
  Duration observe(Time now, Path& path, const Stamp& stamp, uint64_t payload_bytes);
  void observe_unstamped(Time now, uint64_t payload_bytes) {
    observe_rate(now, Duration::zero(), payload_bytes);
  }
  void observe_others(uint64_t bytes) { rate_.observe_others(bytes); }
  // Whatever had reached the node by `time` has been observed.
  void observe_send(Duration took);
  void handle_caught_up(Time time) { caught_up_ = time; }
  Time caught_up() const { return caught_up_; }

  const LinkProfile& profile() const { return profile_; }
  // Unlike the profile's, this one falls soon after the link has narrowed.
  double recent_bytes_per_ns() const { return rate_.recent(); }
  // The least of the latest few payloads, so that one slow sender does not count.
  Duration queue_delay() const { return std::min({delays_[0], delays_[1], delays_[2]}); }
  // How long a message that is read at `now` has lain in this node.
  Duration time_unread(Time now, const Stamp& stamp) const;

 private:
  void observe_round_trip(Duration round_trip);
  void observe_rate(Time now, Duration excess_lag, uint64_t payload_bytes);

  LinkProfile profile_;
  Time caught_up_{0};
  Time last_payload_{0};
  Duration mean_round_trip_{0};
  uint64_t round_trips_ = 0;
  std::array<Duration, 3> delays_{};  // The newest first.
  RateMeter rate_;
};

}  // namespace lc::protocol
