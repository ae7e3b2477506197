#pragma once

// Decides which frames of Lane::kQuick go as datagrams, and makes those reliable, without I/O.
//
// A datagram costs its two ends about a third less than a TCP segment. The sender keeps a copy of
// each. Datagrams are numbered, and each says up to where the peer's have arrived, so in an
// exchange the copies are dropped at no cost in packets. Those that are left at the end of a
// *period* go over the control connection. The newest always does, even if it has arrived: a cut
// connection is then found as soon as if it carried everything.
//
// That copy is an extra frame, so only a peer that gets many in a period gets datagrams. One that
// has confirmed none of a period's may be behind a filter. It gets none for a while, and for twice
// as long each time, unless it sends some itself.

#include <algorithm>
#include <optional>

#include "base/flat_map.hpp"
#include "base/types.hpp"

namespace lc::net {

class DatagramCopies {
 public:
  // As long as TCP itself waits before it sends again.
  static constexpr Duration kPeriod = std::chrono::milliseconds(20);
  static constexpr uint32_t kLeastFramesInPeriod = 8;
  static constexpr uint32_t kMostCopies = 16;  // For each peer.

  // What a datagram starts with. They are numbered from 1.
  struct Header {
    uint64_t number;
    uint64_t settled;   // The sender has no more need of a receipt up to here.
    uint64_t received;  // All of the receiver's up to here.
  };

  // Nothing if the frame is to take the connection.
  std::optional<Header> keep(Time now, JobRank to, ByteView head);
  // Once the frame behind it has been delivered.
  void handle_header(JobRank from, const Header& header);

  // When the period ends. Never, if it has had no datagram.
  Time poll_timeout() const { return due_; }
  // Calls `send(to, head)` for each copy that is left. If that throws, none is lost.
  template <typename Send>
  void end_period(Time now, Send send) {
    for (; !in_use_.empty(); in_use_.pop_back()) {
      Peer& peer = *peers_.find(in_use_.back());
      for (peer.settled = std::min(peer.settled, peer.sent - 1); peer.settled < peer.sent;
           ++peer.settled)
        send(in_use_.back(), ByteView(peer.copies[(peer.settled + 1) % kMostCopies]));
      judge(now, peer);
    }
    due_ = kNever;
  }

 private:
  struct Peer {
    uint64_t sent = 0;
    uint64_t settled = 0;
    uint64_t received = 0;
    // Frames are counted in runs, each of which lasts a period.
    Time run_end{};
    uint32_t frames_in_run = 0;
    bool frequent = false;
    bool in_use = false;
    bool answered = false;  // In this period.
    bool invited = false;   // It has sent a datagram since we last did.
    Duration rest{};
    Time rest_end{};
    std::vector<Bytes> copies;  // By number.
  };

  static bool is_frequent(Time now, Peer& peer);
  static void judge(Time now, Peer& peer);

  FlatMap<Peer> peers_;
  std::vector<JobRank> in_use_;  // In this period.
  Time due_ = kNever;
};

}  // namespace lc::net
