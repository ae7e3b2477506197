#pragma once

// Tells a path that blocks TCP from one that is only lossy or congested, by comparing each dial
// with a ping that is like it. Loss and queues treat the two alike, so they cannot explain why one
// gets through again and again and the other never does.
//
// - A SYN is like a small ping. If several pings were answered and the SYNs sent with them were
//   not, TCP is blocked. Lost pings count for nothing, so heavy loss only adds a few tries.
// - While a handshake is stuck, the pings are as long as its packets. If nearly all of many are
//   answered, TCP is blocked.
//
// The *usual* round trip is the shortest of the test. A pong that takes much longer is not
// *prompt*: it shows a growing queue or a starved core, and the comparison begins again.
//
// With several rails a pong comes by the quickest, while TCP may pass only on the slowest. So each
// rail is timed as well, and the test goes at the pace of the slowest that still answers.

#include <array>
#include <deque>
#include <optional>

#include "net/rails.hpp"

namespace lc::net {

class PathTest {
 public:
  enum class Ping : uint8_t { kAlone, kWithSyn, kWithHandshake };
  // So many of the latest SYNs must be kept open, or one could be dropped before its answer is due.
  static constexpr size_t kOpenSyns = 5;

  // Which ping is to go now, given whether the latest dial has got as far as its handshake.
  Ping begin_ping(Time now, bool shaking_hands);
  // Until the next. It is short only while pongs are prompt, so pings add little to a queue.
  Duration period(Time now) const;
  // It may be for another test's ping.
  void handle_pong(Time pinged_at, Time now);
  // A datagram has gone there and back on that rail alone.
  void handle_returned(Rail rail, Time sent_at, Time now);
  // A dial was answered, but with a refusal.
  void handle_refusal() { ++count(Ping::kWithSyn).answered; }

  // Forgets all but how slow the rails are.
  void begin_again();

  // What a prompt answer may take on the slowest rail.
  Duration longest_trip() const;
  bool is_tcp_blocked() const;
  // Whether the peer answers so promptly that a dial should have succeeded.
  bool doubts_tcp() const;

 private:
  struct Count {
    uint32_t answered = 0;
    uint32_t lost = 0;
  };
  struct RailTrip {
    Duration took{0};
    Time ended_at{};
  };

  Count& count(Ping ping) { return counts_[static_cast<size_t>(ping)]; }
  const Count& count(Ping ping) const { return counts_[static_cast<size_t>(ping)]; }
  bool is_prompt(Time now) const;
  Duration longest_prompt_trip() const;
  Duration slowest_usual_trip() const;

  std::deque<std::pair<Time, Ping>> unanswered_;
  std::array<Count, 3> counts_;
  Time prompt_at_ = -kNever / 2;
  std::optional<Duration> usual_trip_;
  std::array<RailTrip, kMaxRails> rail_trips_;  // The latest.
};

}  // namespace lc::net
