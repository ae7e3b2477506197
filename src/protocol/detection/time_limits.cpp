#include "protocol/detection/time_limits.hpp"

#include <bit>

namespace lc::protocol::recovery {

namespace {

constexpr uint32_t kMostNodesOfASmallJob = 64;

}  // namespace

Duration time_for_verdict(const Timing& timing, RoundTrips round_trips, uint32_t nodes) {
  const Duration for_all = std::max(5 * round_trips.usual, round_trips.standing * 5 / 4);
  const Duration longest_with_a_verdict = 180 * timing.unit;
  if (nodes <= kMostNodesOfASmallJob || round_trips.usual <= longest_with_a_verdict) return for_all;
  const auto hops = static_cast<int>(std::bit_width(nodes - 1) / 2);
  const Duration for_alarm = std::max(hops * round_trips.usual / 2, round_trips.standing);
  const Duration after_the_verdict = timing.give_up - timing.silence_and_verdict;
  return std::max(5 * round_trips.quickest, std::min(for_all, for_alarm - after_the_verdict));
}

Duration patience(const Timing& timing, std::optional<Duration> for_verdict, size_t communicators) {
  if (!for_verdict) return timing.silence;
  const Duration longest =
      std::min(timing.longest_silence, timing.silence_and_verdict - *for_verdict);
  const Duration work = timing.time_for_work(communicators);
  const Duration beside_work = work > Duration(0) ? timing.silence_and_work - work : longest;
  return std::max(std::min(longest - work, beside_work), timing.shortest_silence);
}

Duration time_left(const Timing& timing, const SilentPeer& peer) {
  // A queue drains while this process is paused, so only the time for a peer to resume is kept.
  const Duration least = std::min(peer.patience, timing.silence);
  // A heartbeat that was long on its way shows life only when it was sent.
  const Duration after_lag =
      std::max(timing.longest_silence - peer.last_lag, timing.shortest_silence);
  Duration left =
      std::min(std::max(peer.patience - peer.own_pause, least), after_lag) - peer.unheard;
  if (peer.deaf_since_return)
    left = std::max(left, timing.time_to_hear + 2 * peer.round_trip - *peer.deaf_since_return);
  if (peer.queue == SilentPeer::Queue::kNone) return peer.grace + left;

  const bool is_busy = peer.queue == SilentPeer::Queue::kStill;
  const Duration while_queued =
      (is_busy ? timing.silence_on_busy_link : timing.longest_silence) - peer.since_sent;
  // The patience may date from before the queue, and so outlast the deadline.
  const Duration until_deadline = std::max(timing.give_up - peer.last_lag, least) - peer.unheard;
  return peer.grace + std::min(std::max(left, while_queued), until_deadline);
}

Duration link_limit(const Timing& timing, Duration unseen, size_t communicators) {
  return std::max(timing.silence,
                  timing.stalled_link - timing.time_for_work(communicators) - unseen);
}

Duration time_left(const Timing& timing, const StalledLink& link) {
  return std::max(link.limit - link.unanswered, link.is_queued ? timing.probe : Duration(0));
}

}  // namespace lc::protocol::recovery
