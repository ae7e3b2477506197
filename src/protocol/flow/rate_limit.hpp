#pragma once

// Keeps a node from overflowing a queue that it cannot see.
//
// A hypervisor's or a tunnel's rate cap takes packets as fast as they come, and queues or drops
// them out of the kernel's sight. TCP does not help: each of thirty connections sends only a piece
// or two, which is within its window. So when most payloads are reported to have waited long, or
// packets to several peers are lost, the node's payloads are let out evenly. The rate is about
// that at which its link delivers to it, since links are as fast one way as the other.
//
// The evidence is weighed once in each *epoch*: a few dozen payloads, and 50 ms at least. While
// there is none the rate rises ever faster, and far above the link's it is lifted. It never falls
// much below the link's, so other people's queues and random loss cannot starve the job.

#include <optional>

#include "base/types.hpp"

namespace lc::protocol {

class RateLimit {
 public:
  // When the link will have carried what has been sent. In the past, if there is no limit.
  Time busy_until() const { return busy_until_; }
  // Zero if there is no limit.
  double bytes_per_ns() const { return gain_ * link_bytes_per_ns_; }

  // `link_bytes_per_ns` is what the link has lately delivered to this node, if that is known.
  void handle_sent(Time now, JobRank to, uint64_t bytes, double link_bytes_per_ns) {
    if (gain_ > 0) {
      busy_until_ =
          std::max(busy_until_, now) + Duration(static_cast<int64_t>(bytes / bytes_per_ns()));
    }
    epoch_.receivers.add(to);
    if (++epoch_.payloads >= kEpochPayloads && now >= epoch_.earliest_end)
      end_epoch(now, link_bytes_per_ns);
  }
  // A receiver says how long a payload has waited on its way.
  void handle_delay(Duration delay) {
    ++epoch_.delays;
    epoch_.long_delays += delay > (gain_ > 0 ? kLongDelay / 4 : kLongDelay);
  }
  void handle_loss(JobRank to) { epoch_.losers.add(to); }

 private:
  static constexpr uint32_t kEpochPayloads = 32;
  // TCP takes a packet for lost after this, at the soonest. Waiting for a core rarely takes as
  // long.
  static constexpr Duration kLongDelay = std::chrono::milliseconds(20);

  // Counts as far as two.
  struct DistinctPeers {
    void add(JobRank peer) {
      if (count == 0) first = peer;
      count = std::max(count, peer == first ? 1U : 2U);
    }
    JobRank first = 0;
    uint32_t count = 0;
  };
  struct Epoch {
    Time earliest_end{0};
    uint32_t payloads = 0;
    uint32_t delays = 0;
    uint32_t long_delays = 0;
    DistinctPeers receivers;
    DistinctPeers losers;
  };

  void follow(double link_bytes_per_ns);
  void end_epoch(Time now, double link_bytes_per_ns);

  Time busy_until_{0};
  double gain_ = 0;  // The limit over the link's rate. Zero if there is none.
  Epoch epoch_;
  double link_bytes_per_ns_ = 0;
  int32_t calm_epochs_ = INT16_MAX;  // Since the last evidence. A loss sets it further back.
};

}  // namespace lc::protocol
