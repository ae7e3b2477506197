#include "net/tcp_rails.hpp"

#include <algorithm>

#include "base/clock.hpp"

namespace lc::net {
namespace {

static_assert(kMaxRails <= kBulkLanes.size());

// Between two dials for one move.
constexpr Duration kMovePeriod = std::chrono::milliseconds(250);

size_t bulk_number(Lane lane) { return std::ranges::find(kBulkLanes, lane) - kBulkLanes.begin(); }

}  // namespace

TcpRails::Peer::Peer(const Rails& all, JobRank rank) : shares(all, rank) {
  std::ranges::copy_if(all.own(), std::back_inserter(rails),
                       [&](Rail rail) { return shares.uses(rail); });
}

// The same at both ends.
Rail TcpRails::Peer::home_of(Lane lane) const {
  return lane == Lane::kControl ? 0 : rails[bulk_number(lane) % rails.size()];
}

Rail TcpRails::rail_for(ChannelId channel) {
  const Peer& to = peer(channel.peer);
  return to.shares.stand_in_for(to.home_of(channel.lane));
}

// Lanes that were asked for to keep several cores busy stay apart, as far as there are enough.
Lane TcpRails::lane_for(JobRank to, Lane asked, uint64_t bytes) {
  Peer& receiver = peer(to);
  const std::vector<Rail>& rails = receiver.rails;
  const size_t first =
      std::ranges::find(rails, receiver.shares.choose(bytes, leads_)) - rails.begin();
  const size_t near = bulk_number(asked) / rails.size() * rails.size() + first;
  return kBulkLanes[near < kBulkLanes.size() ? near : first];
}

// The time that a connection takes to make, or one on another rail, would say nothing of this one.
void TcpRails::handle_queued(TcpChannel& channel) {
  Peer& to = peer(channel.id().peer);
  LaneState& lane = to.state_of(channel.id().lane);
  const Rail home = to.home_of(channel.id().lane);
  if (lane.rail != home || !to.shares.begin_timing(home, monotonic_now())) return;
  for (const Lane other : kBulkLanes) {
    if (to.home_of(other) == home) to.state_of(other).timed_frames = 0;
  }
  lane.timed_frames = channel.frames_queued();
  channel.queue_acknowledgement_request();
}

void TcpRails::handle_read(const TcpChannel& channel) {
  Peer& from = peer(channel.id().peer);
  from.heard = true;
  LaneState& lane = from.state_of(channel.id().lane);
  if (lane.timed_frames == 0 || channel.frames_acknowledged() < lane.timed_frames) return;
  lane.timed_frames = 0;
  from.shares.end_timing(from.home_of(channel.id().lane), monotonic_now());
}

void TcpRails::handle_connected(Route route, int socket) {
  if (route.relayed()) return;
  Peer& other = peer(route.channel.peer);
  LaneState& lane = other.state_of(route.channel.lane);
  const Rail home = other.home_of(route.channel.lane);
  const Rail rail = rails_.rail_of(socket);
  const std::optional<Rail> before = std::exchange(lane.rail, rail);
  if (!before || before == rail) return;
  if (std::exchange(lane.timed_frames, 0) > 0) other.shares.cancel_timing(home);
  other.shares.handle_move(home, *before, rail, monotonic_now());
}

void TcpRails::handle_pong(JobRank from, Time pinged_at, Time now) {
  peer(from).shares.handle_pong(pinged_at, now);
}

void TcpRails::handle_returned(JobRank from, Rail rail, Time sent_at) {
  const Time now = monotonic_now();
  if (!rails_.reaches(from, rail) || sent_at > now || sent_at < Time{}) return;
  peer(from).shares.handle_returned(rail, sent_at, now);
  dialer_.handle_returned(from, rail, sent_at, now);
}

void TcpRails::check(const TcpChannel& channel, Time now) {
  if (!channel.connected() || channel.relayed()) return;
  Peer& other = peer(channel.id().peer);
  LaneState& lane = other.state_of(channel.id().lane);
  if (lane.timed_frames > 0 && other.shares.is_any_overdue(now))
    express_.ping(channel.id().peer, now);
  if (lane.rail == rail_for(channel.id()) || now < lane.next_move) return;
  lane.next_move = now + kMovePeriod;
  dialer_.move(channel.id());
}

// One train at most, so that a node whose card has died spends little on its many peers.
void TcpRails::tick(Time now) {
  const auto due = [](const auto& entry) {
    return entry.second.heard ? entry.second.shares.next_train() : kNever;
  };
  const auto next = std::ranges::min_element(peers_, {}, due);
  if (next == peers_.end() || !next->second.heard) return;
  if (const std::optional<Rail> rail = next->second.shares.begin_train(now)) {
    next->second.heard = false;
    for (uint32_t i = 0; i < RailShares::kTrainPackets; ++i)
      express_.try_rail(next->first, *rail, now, RailShares::kTrainPacketBytes);
  }
}

}  // namespace lc::net
