#pragma once

#include <algorithm>

#include "base/types.hpp"
#include "protocol/recovery/running_clock.hpp"

namespace lc::protocol::recovery {

// About what a process sends to all its links together, where it would like to reach each of their
// ranks. A datagram can cost 100 us of a core that dozens of ranks share.
inline constexpr size_t kMostDatagramsAtOnce = 64;

// Every timer of detection and recovery, as a share of the promised time to an error. Comments give
// the values for the default of 2 s. Safety depends on none of them.
struct Timing {
  explicit Timing(Duration timeout, Duration startup_timeout, Duration setup = Duration(0))
      : unit(std::max(timeout / 2000, Duration(1))),
        path_setup(setup),
        startup_silence(std::max(startup_timeout, silence)) {}

  // How much sooner any alarm must come in a process with so many communicators.
  Duration time_for_work(size_t communicators) const {
    return std::max(static_cast<int64_t>(communicators) * verdict_work - spare_for_work,
                    Duration(0));
  }

  Duration unit;        // 1 ms.
  Duration path_setup;  // How long the network may take to open or restore a path.

  Duration heartbeat = 100 * unit;
  Duration overdue = 150 * unit;  // A peer that is silent for longer is probed...
  Duration probe = 50 * unit;     // ...this often...
  Duration silence = 750 * unit;  // ...and suspected after this long.
  Duration startup_silence;       // The same, for a process that may not have started yet.
  Duration absence_at_start = 1250 * unit;  // Unless there are other signs. See StartWatch.
  Duration early_heartbeat = 75 * unit;     // The least gap, if a round comes early.
  Duration quick_probe = probe / 2;  // The same for probes, and their pace when time is short.
  // Once the round trip is known, a peer may be silent for a stall of 1.3 s and the gap between two
  // heartbeats...
  Duration longest_silence = 1420 * unit;
  // ...if that leaves the network its time for the verdict...
  Duration silence_and_verdict = 1500 * unit;
  // ...and always for enough to outlast a harmless pause or cut, and a few lost heartbeats.
  Duration shortest_silence = 650 * unit;
  // What a peer has after its pause to show that it hears, beside two round trips.
  Duration time_to_hear = 150 * unit;
  // What a verdict takes of a core for each of a process's communicators, and how much of that
  // the longest silence leaves room for.
  Duration verdict_work = std::chrono::microseconds(200);
  Duration spare_for_work = 200 * unit;
  Duration silence_and_work = 1350 * unit;  // Where there is more.
  Duration indirect = 250 * unit;           // By then, it is probed through other nodes as well.
  Duration proxy = 200 * unit;  // A pulse this old may be given by another rank of the node.
  Duration proxy_heartbeat = probe * 3 / 4;  // Its partners then hear of it this often.
  // The least time for a NodeProbe, which starts with the indirect probes.
  Duration shortest_node_probe = 450 * unit;
  // The transport reports a stall after 200 ms, and every 100 ms while it lasts, whatever the
  // timeout.
  static constexpr Duration kStallNoticedAfter = std::chrono::milliseconds(200);
  static constexpr Duration kStallMemory = std::chrono::milliseconds(300);
  // How long data may stay stalled to a node that answers no probe. The transport notices a
  // stall late, so this ends about 1.5 s after the fault, and leaves the rest for the ballot.
  Duration stalled_link = 1450 * unit;
  // While bytes still arrive (see IngressMonitor), this node is not the one cut off, and need leave
  // no time for a roll call. This counts from when the peer's last heartbeat was sent.
  Duration silence_on_busy_link = 1700 * unit;
  // Bytes that arrive this long after any heartbeat was sent show a queue. A narrow link may pass
  // only one long packet in 300 ms, and one must come before the shortest silence is over...
  Duration queue_shows_after = 250 * unit;
  Duration queue_memory = shortest_silence - queue_shows_after;  // ...and the next within this.
  Duration keep_warm = 5000 * unit;
  // A longer gap between two calls means that this process was itself paused, or starved.
  Duration longest_gap = 200 * unit;
  // A watchdog thread that has not run for this long may have alarms waiting in its socket.
  Duration longest_unread = 500 * unit;
  // During a pause this long, others may have given up, and their alarms may have been lost...
  Duration long_pause = 1450 * unit;
  // ...so afterwards nothing may be completed until their silence would have been noticed and told.
  Duration quarantine = 950 * unit;
  // How much later than this process other nodes may be resumed, where stopped ranks are waited
  // for.
  Duration uneven_resume = 60'000 * unit;

  Duration poll = 10 * unit;                  // Of the node's shared memory, during recovery.
  Duration representative_lease = 60 * unit;  // Before another rank becomes the representative.
  // Gossip to a link follows a change, is repeated, or goes to one that has stopped answering.
  Duration gossip_gap(int links) const { return unit * links / 2; }
  Duration repeat_gap(int links) const { return unit * std::clamp(2 * links, 20, 50); }
  Duration slow_gap(int links) const { return unit * std::max(8 * links, 20); }
  Duration far_slow_gap = 300 * unit;  // The last, for a node that is no link.
  // After each datagram, under a Backlog. The gossip of a few nodes is unlikely to be its cause.
  Duration longest_rest(uint32_t nodes) const { return unit * std::min(nodes, 90U) / 3; }
  Duration slow_lag = 50 * unit;  // From here on, a verdict's hops take much of its time.
  // How long a node that lacks a majority may hear of no further seat, before it gossips straight
  // to the committee. Where those paths must be opened first they help little, and a thousand
  // openings at once would delay the ballot.
  Duration isolation = (path_setup > Duration(0) ? 300 : 100) * unit;
  // A node that has heard from no majority for this long may be unable to receive.
  Duration unanswered_alarm = 20 * unit;
  // Before a ballot that has its promises but no proposal is replaced. It follows the round trip,
  // between these two.
  Duration stalled_ballot = 80 * unit;
  Duration longest_stalled_ballot = 500 * unit;
  Duration head_start = 2 * stalled_ballot;  // Of acceptors, in opening a ballot.
  // A node whose news is this old could not finish a ballot of its own in time.
  Duration lagging = 250 * unit;
  // A recovery is *urgent* once the trouble is `silence` old. The roll call counts from there.
  Duration roll_call = 350 * unit;
  // It is cut short, down to this, to leave that for the ballot before the deadline.
  Duration shortest_roll_call = 150 * unit;
  Duration time_for_ballot = 180 * unit;
  // One fault's victims are last seen within this time of each other, though heartbeats get lost.
  Duration alibi = 250 * unit;
  // From the start of the trouble (see Deadline). The rest is for the call to return.
  Duration give_up = 1850 * unit;
  // So much of that rest may go to news that was longer on its way than it says.
  Duration spare_for_lag = 100 * unit;
  // A rank that has heard from no majority by then has nothing to wait for.
  Duration give_up_alone = 1700 * unit;
  // How long a program waits for a verdict that has not come in time, from the latest news.
  Duration overtime = 1700 * unit;
  // How long a program has to begin that wait, before its peers are told that it has withdrawn.
  Duration time_to_shrink = 1300 * unit;
  // News that has waited in a queue for longer may be late by the difference.
  Duration longest_queue = 1200 * unit;
  // Of a longer one: enough for heartbeats to tell a thousand nodes.
  Duration long_queue_memory = 4000 * unit;

  Duration settled = 2000 * unit;    // A commit this old has reached every node that is not lost.
  Duration first_retry = 20 * unit;  // Of a final state; doubles each time, up to `heartbeat`.
  Duration quick_retry = 10 * unit;  // In place of that, if there is little time.
  // How long a final state is repeated, which may keep the process from exiting.
  Duration shortest_linger = 60 * unit;
  Duration linger_after_failure = 200 * unit;
  // Outlasts a cut that must cause no error, and still fits in after `stalled_link`.
  Duration longest_linger = 480 * unit;
};

}  // namespace lc::protocol::recovery
