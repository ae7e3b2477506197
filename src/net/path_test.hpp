#pragma once

// Tells a path that blocks TCP from one that is only lossy or congested, by comparing each dial
// with a ping that is like it. Loss and queues treat the two alike, so they cannot explain why one
// gets through again and again and the other never does.
//
// - A SYN is like a small ping. If several pings were answered and the SYNs sent with them were
//   not, TCP is blocked. Lost pings count for nothing, so heavy loss only adds a few tries.
// - A handshake carries a packet as long as those that are held up. While it is stuck, small pings
//   take turns with pings of that length. If the small ones are answered and no long one is, the
//   MTU is too small. If both are, TCP is blocked. Anything between is a full queue.
//
// A pong that is not prompt shows a queue or a starved core, and the comparison begins again.

#include <array>
#include <deque>

#include "base/types.hpp"

namespace lc::net {

class PathTest {
 public:
  enum class Ping : uint8_t { kAlone, kWithSyn, kSmall, kLong };
  enum class Finding : uint8_t { kNone, kTcpIsBlocked, kMtuIsTooSmall };

  // Which ping is to go now, given whether the latest dial has got as far as its handshake.
  Ping begin_ping(Time now, bool shaking_hands);
  // Until the next. It is short only while pongs are prompt, so pings add little to a queue.
  Duration period(Time now) const;
  // It may be for another test's ping.
  void handle_pong(Time pinged_at, Time now);
  // A dial was answered, but with a refusal.
  void handle_refusal() { ++count(Ping::kWithSyn).answered; }

  Finding finding() const;

 private:
  struct Count {
    uint32_t answered = 0;
    uint32_t lost = 0;
  };

  Count& count(Ping ping) { return counts_[static_cast<size_t>(ping)]; }
  const Count& count(Ping ping) const { return counts_[static_cast<size_t>(ping)]; }
  bool is_prompt(Time now) const;

  std::deque<std::pair<Time, Ping>> unanswered_;
  std::array<Count, 4> counts_;
  Time prompt_at_ = -kNever / 2;
  Duration round_trip_{0};
  bool long_is_next_ = false;
};

}  // namespace lc::net
