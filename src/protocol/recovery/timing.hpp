#pragma once

#include <algorithm>

#include "base/types.hpp"

namespace lc::protocol::recovery {

// About what a process sends to all its links together, where it would like to reach each of their
// ranks. A datagram can cost 100 us of a core that dozens of ranks share.
inline constexpr size_t kMostDatagramsAtOnce = 64;

// Every timer of detection and recovery, as a share of the promised time to an error. Comments give
// the values for the default of 2 s. Safety depends on none of them.
struct Timing {
  explicit Timing(Duration timeout, Duration startup_timeout, Duration setup = Duration(0))
      : unit(timeout / 2000),
        path_setup(setup),
        startup_silence(std::max(startup_timeout, silence)) {}

  Duration unit;        // 1 ms.
  Duration path_setup;  // How long the network may take to open or restore a path.

  Duration heartbeat = 100 * unit;
  Duration overdue = 150 * unit;   // A peer that is silent for longer is probed...
  Duration probe = 50 * unit;      // ...this often...
  Duration silence = 750 * unit;   // ...and suspected after this long.
  Duration startup_silence;        // The same, for a process that may not have started yet.
  Duration indirect = 250 * unit;  // From here on, it is probed through other nodes as well.
  Duration proxy = 200 * unit;     // A pulse this old may be given by another rank of the node.
  // The least time for a NodeProbe, which starts with the indirect probes.
  Duration shortest_node_probe = 450 * unit;
  // How long data may stay stalled to a node that answers no probe. The transport notices a
  // stall late, so this ends about 1.5 s after the fault, and leaves the rest for the ballot.
  Duration stalled_link = 1450 * unit;
  // Behind a queue (see IngressMonitor), a peer is suspected this long after it sent its last
  // heartbeat. That leaves time for a roll call...
  Duration silence_behind_queue = 1350 * unit;
  // ...which is not needed while bytes still arrive, as this node is then not the one cut off.
  Duration silence_on_busy_link = 1700 * unit;
  Duration keep_warm = 5000 * unit;
  // A longer gap between two calls means that this process was itself paused, or starved.
  Duration longest_gap = 200 * unit;
  // A watchdog thread that has not run for this long may have alarms waiting in its socket.
  Duration longest_unread = 500 * unit;
  // During a pause this long, others may have given up, and their alarms may have been lost...
  Duration long_pause = 1450 * unit;
  // ...so afterwards nothing may be completed until their silence would have been noticed and told.
  Duration quarantine = 950 * unit;

  Duration poll = 10 * unit;                  // Of the node's shared memory, during recovery.
  Duration representative_lease = 60 * unit;  // Before another rank becomes the representative.
  // How long a node may hear from no majority before it gossips straight to the committee. Where
  // those paths must be opened first they help little, and a thousand openings at once would delay
  // the ballot.
  Duration isolation = (path_setup > Duration(0) ? 300 : 100) * unit;
  // Before a ballot that has its promises but no proposal is replaced. It follows the round trip,
  // between these two.
  Duration stalled_ballot = 80 * unit;
  Duration longest_stalled_ballot = 350 * unit;
  // A recovery is *urgent* once some rank has spent `silence` on detecting the fault, or on waiting
  // since. By then even a node whose links have all died has noticed. These two count from there.
  Duration roll_call = 350 * unit;
  Duration give_up = 900 * unit;

  Duration settled = 2000 * unit;    // A commit this old has reached every node that is not lost.
  Duration first_retry = 20 * unit;  // Of a final state; doubles each time, up to `heartbeat`.
  // How long a final state is repeated, which may keep the process from exiting.
  Duration shortest_linger = 60 * unit;
  Duration linger_after_failure = 200 * unit;
  // Outlasts a cut that must cause no error, and still fits in after `stalled_link`.
  Duration longest_linger = 480 * unit;
};

// A clock that stops while this process is paused. A paused rank must not mistake its own absence
// for the silence of others, so a gap longer than `longest_gap` counts as one round.
class RunningClock {
 public:
  RunningClock(Duration longest_gap, Duration round, Time real)
      : longest_gap_(longest_gap), round_(round), real_(real) {}

  // Returns how long the process was paused since the last call, if it was.
  Duration set(Time real) {
    const Duration gap = std::max(real - real_, Duration(0));
    real_ += gap;
    const bool paused = gap > longest_gap_;
    now_ += paused ? round_ : gap;
    return paused ? gap : Duration(0);
  }
  Time now() const { return now_; }
  Time to_real(Time running) const { return real_ + (running - now_); }

 private:
  Duration longest_gap_;
  Duration round_;
  Time real_;
  Time now_{0};
};

}  // namespace lc::protocol::recovery
