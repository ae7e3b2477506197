#pragma once

// Keeps one TCP connection from holding a long queue in the network.
//
// CUBIC fills whatever buffer a slow link has, and heartbeats and verdicts then wait behind our own
// data. Holding frames back would come too late, as the kernel has seconds' worth of them by then.
// So when round trips have become very long, or jump, the kernel is given a rate limit: one that
// drains the queue, and that is then steered by how long the oldest byte has been in flight. It is
// lifted when it has grown large again. A queue that does not shrink is other people's, and
// yielding to it would only starve the job, so the limit is then lifted for a good while.
//
// A healthy connection never gets a limit.

#include <optional>
#include <vector>

#include "base/types.hpp"

namespace lc::net {

class SendThrottle {
 public:
  struct Sample {
    uint64_t delivered_bytes;  // Since the last sample, also those behind a gap.
    uint64_t in_flight_bytes;  // Without those that TCP thinks lost.
    Duration round_trip;       // TCP's smoothed one.
  };

  // To be called every kStallCheckPeriod while bytes are outstanding. Returns whether the socket
  // now waits only for its limit, and so is owed no answer.
  bool regulate(int socket, Time now, size_t most_packet_bytes = SIZE_MAX);

  // The same without the socket.
  void observe(Time now, const Sample& sample);
  std::optional<uint64_t> limit_bytes_per_s() const { return limit_; }

 private:
  struct Mark {
    Time at;
    uint64_t sent_bytes;
    uint64_t delivered_bytes;
    Duration round_trip;
  };

  // Returns the oldest mark of what was in flight at the last sample.
  Mark mark(Time now, const Sample& sample);
  uint64_t rate_since(const Mark& oldest, Time now) const;
  static bool shows_queue(const Sample& sample, const Mark& oldest, Time now);
  void steer(Time now, const Sample& sample, const Mark& oldest);

  uint32_t delivered_packets_ = 0;
  uint64_t delivered_bytes_ = 0;
  std::vector<Mark> marks_;     // Of what is in flight, oldest first.
  uint32_t queue_samples_ = 0;  // In a row.
  std::optional<uint64_t> limit_;
  Time cut_shows_from_{};  // In what is sent from then on.
  Time short_at_{};        // When the queue was last short, or the limit began.
  Time resting_until_{};
};

}  // namespace lc::net
