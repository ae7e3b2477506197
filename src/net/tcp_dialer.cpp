#include "net/tcp_dialer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <ranges>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "net/packet_limit.hpp"
#include "net/socket.hpp"
#include "net/stall_clock.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {
namespace {

using namespace std::chrono_literals;
using Stage = TcpConnector::Stage;

enum Tag : uint64_t { kConnectorTag, kRelayTag };

// The period of redials and relays during an outage.
constexpr Duration kRetryPeriod = 100ms;
// Several take turns, since a relay's own paths can stall.
constexpr uint32_t kRelays = 4;

// Before a relay, if the direct path answers pings or needs short packets. A relay would cross the
// same links at both ends, and it sends long packets.
constexpr Duration kDirectDialsFirst = 400ms;

// Like a SYN, which it is to time.
constexpr size_t kRailTrialBytes = 16;

// How long a path on which connection after connection has failed is left alone.
constexpr Duration kBadPathRest = 10s;

// The limits allow for this much silence before an outage. On a slow path it takes longer to
// notice, and they count that too. But not much more: a connection also stands still while its
// reader is paused.
constexpr Duration kUsualSilence = 3 * kStallCheckPeriod;
constexpr Duration kMostSilenceCounted = 300ms;

Route direct(ChannelId channel) { return {channel, channel.peer}; }

bool is_shortage(int error) {
  return error == EMFILE || error == ENFILE || error == ENOMEM || error == EADDRINUSE;
}

// Of a peer with our own address, the kernel can be asked, and no firewall is in between.
bool has_left_port(Endpoint datagrams, uint32_t own_ip) try {
  return datagrams.ip == own_ip && bind_udp(own_ip, {datagrams.port, datagrams.port});
} catch (const Error&) {
  return false;
}

Duration doubled(Duration first, uint32_t times, Duration most) {
  return std::min(first * (int64_t{1} << std::min(times, 20U)), most);
}

}  // namespace

TcpDialer::TcpDialer(const Settings& settings, const Rails& rails,
                     const std::string& congestion_control, ExpressLane& express, Client& client)
    : client_(client),
      express_(express),
      rails_(rails),
      timeout_(settings.timeout),
      path_setup_(settings.path_setup),
      connector_(settings, rails, congestion_control, *this),
      relay_(dead_path_timeout(settings)) {
  poller_.add(connector_.fd(), EPOLLIN, kConnectorTag);
  poller_.add(relay_.fd(), EPOLLIN, kRelayTag);
}

void TcpDialer::start(JobRank self, Transport::Directory directory, const JobKey& key) {
  self_ = self;
  directory_ = std::move(directory);
  connector_.start(
      self, [this](JobRank peer) { return decode_tcp_address(directory_(peer)).stream; }, key);
}

// Times are given for the usual timeout, and shrink with a shorter one.
Duration TcpDialer::scaled(Duration time) const {
  constexpr Duration kUsualTimeout = 2s;
  return time * std::min(timeout_, kUsualTimeout).count() / kUsualTimeout.count();
}

TcpDialer::Outage* TcpDialer::find(ChannelId channel) {
  const auto entry = outages_.find(channel.packed());
  return entry == outages_.end() ? nullptr : &entry->second;
}

bool TcpDialer::may_be_cut(JobRank peer) const {
  return std::ranges::any_of(kReliableLanes, [&](Lane lane) {
    const auto entry = outages_.find(ChannelId{peer, lane}.packed());
    return entry != outages_.end() && entry->second.may_be_cut() &&
           entry->second.checked_at - entry->second.noticed_at >= scaled(2 * kRetryPeriod);
  });
}

void TcpDialer::handle_down(ChannelId channel, Time now, Cause cause) {
  Outage* outage = find(channel);
  if (outage != nullptr && !outage->relayed) {
    outage->cause.closed |= cause.closed;
    outage->cause.holds_data = cause.holds_data;
  } else if (Outage& begun = begin_outage(channel, now, std::move(cause)); begun.dial_at <= now) {
    dial_directly(channel, begun, now);
  }
}

// A first dial usually needs no help. On a path that keeps damaging frames it would succeed to no
// purpose, so there a relay goes first.
TcpDialer::Outage& TcpDialer::begin_outage(ChannelId channel, Time now, Cause cause) {
  const Time help_at = cause.why.empty() ? now + kRetryPeriod : now;
  const Time dial_at = now + cause.delay;
  const Time relay_at =
      cause.damaged && cause.recurring
          ? now + cause.delay / 4
          : std::max(help_at, dial_at) + (cause.short_packets ? kDirectDialsFirst : 5ms);
  const Time began_at = now - std::clamp(cause.silence - kUsualSilence, {}, kMostSilenceCounted);
  due_ = now;
  return outages_[channel.packed()] = {.cause = std::move(cause),
                                       .checked_at = now,
                                       .began_at = began_at,
                                       .noticed_at = now,
                                       .dial_at = dial_at,
                                       .dialed_at = now,
                                       .ping_at = help_at,
                                       .relay_at = relay_at};
}

void TcpDialer::handle_up(ChannelId channel, Time now, bool relayed) {
  const Outage* outage = find(channel);
  if (outage != nullptr ? outage->relayed && relayed : !relayed) return;
  const Cause before = outage != nullptr ? outage->cause : Cause{};
  connector_.cancel(channel);
  outages_.erase(channel.packed());
  if (!relayed) return;
  Outage& detour =
      begin_outage(channel, now, {.delay = before.recurring ? kBadPathRest : 2 * kRetryPeriod});
  detour.relayed = detour.relay_reached = true;
}

void TcpDialer::give_up(JobRank peer, bool for_good) {
  if (for_good) connector_.give_up(peer);
  for (const Lane lane : kReliableLanes) {
    connector_.cancel({peer, lane});
    outages_.erase(ChannelId{peer, lane}.packed());
  }
}

void TcpDialer::restart_outages(const std::function<bool(JobRank)>& of_peer, Time now) {
  for (auto& [packed, outage] : outages_) {
    const ChannelId channel = ChannelId::unpack(packed);
    if (outage.relayed || !of_peer(channel.peer)) continue;
    outage.cause.silence = {};
    begin_outage(channel, now, outage.cause);
  }
}

void TcpDialer::advance(Time now) {
  for (const epoll_event& event : poller_.wait(0s))
    event.data.u64 == kRelayTag ? relay_.advance() : connector_.advance(now);
  if (connector_.has_timers()) due_ = std::min(due_, now + kStallCheckPeriod);
}

void TcpDialer::handle_timeout(Time now, Duration time_limit) {
  connector_.tick();
  due_ = kNever;
  for (auto& [packed, outage] : outages_) {
    const Time next = advance_outage(ChannelId::unpack(packed), outage, now, time_limit);
    due_ = std::min(due_, next);
  }
}

// Returns when it is due again.
Time TcpDialer::advance_outage(ChannelId channel, Outage& outage, Time now, Duration time_limit) {
  const Duration elapsed = std::min(now - std::exchange(outage.checked_at, now), 2 * kRetryPeriod);
  if (elapsed == 2 * kRetryPeriod) outage.test.begin_again();  // This process stood still.
  if (now >= outage.ping_at) ping(channel, outage, now);
  if (!outage.relayed) judge(channel, outage, now);
  const Stage stage = connector_.stage(direct(channel));
  outage.dial_taken |= stage == Stage::kShakingHands;
  if (stage == Stage::kIdle && now >= outage.dial_at) dial_directly(channel, outage, now);
  Time next = std::min(outage.ping_at, now + kRetryPeriod);
  if (now < outage.dial_at) next = std::min(next, outage.dial_at);
  if (outage.relayed) return next;

  // The peer's machine has taken the call, and its process is paused or not polling yet.
  constexpr Duration kSilenceOfPausedPeer = 10 * kRetryPeriod;
  const bool held = stage == Stage::kShakingHands && now > outage.ponged_at + kSilenceOfPausedPeer;
  // One that is paused again in the middle of the handshake takes that long to look it.
  if (stage == Stage::kShakingHands) time_limit = std::max(time_limit, 3 * kSilenceOfPausedPeer);
  if (held && outage.cause.why.empty()) return next;
  if (!held && outage.cause.holds_data) outage.lasted += elapsed;
  if (outage.lasted >= time_limit) {
    const bool running = now < outage.ponged_at + 2 * kRetryPeriod;
    report_loss(channel, outage, outage.failure.empty() ? "nothing gets through" : outage.failure,
                running ? Culprit::kPeersNode : Culprit::kPeer);
  }
  // The link may have died since the dial was taken.
  const bool is_heard =
      now < std::max(outage.ponged_at, outage.noticed_at) + scaled(kDirectDialsFirst);
  if (!outage.may_be_cut() && is_heard) return next;
  if (now >= outage.relay_at) dial_through_relay(channel, outage, now);
  return std::min(next, outage.relay_at);
}

void TcpDialer::ping(ChannelId channel, Outage& outage, Time now) {
  const bool shaking_hands = connector_.stage(direct(channel)) == Stage::kShakingHands;
  const bool testing = !outage.relayed && (shaking_hands || now >= outage.dial_at);
  using Ping = PathTest::Ping;
  // A pong is known by its ping's time, so no two lanes may use the same.
  const Time pinged_at = now - 1ns * static_cast<int>(channel.lane);
  const Ping kind = testing ? outage.test.begin_ping(pinged_at, shaking_hands) : Ping::kAlone;
  if (kind == Ping::kWithSyn) dial_directly(channel, outage, now);
  express_.ping(channel.peer, pinged_at, kind == Ping::kWithHandshake ? kShortestPacketBytes : 0);
  if (rails_.are_several() && now >= outage.time_rails_at) time_rails(channel.peer, now);
  outage.ping_at = now + (testing ? outage.test.period(now) : kRetryPeriod);
  // Hundreds of nodes may be waiting for one busy process, whose pongs would use up its core.
  if (shaking_hands && kind == Ping::kAlone && !outage.may_be_cut())
    outage.ping_at = std::max(outage.ping_at, now + std::min(now - outage.began_at, timeout_) / 4);
}

// Seldom, and once for all lanes: a datagram that too many others overtake is taken for a replay.
void TcpDialer::time_rails(JobRank peer, Time now) {
  for (const Rail rail : rails_.own()) express_.try_rail(peer, rail, now, kRailTrialBytes);
  for (const Lane lane : kReliableLanes) {
    if (Outage* outage = find({peer, lane})) outage->time_rails_at = now + scaled(kRetryPeriod);
  }
}

void TcpDialer::dial_directly(ChannelId channel, Outage& outage, Time now) {
  outage.dialed_at = now;
  connector_.dial(direct(channel));
}

// The gaps grow with each round, or a slow handshake would always be replaced before it ended.
void TcpDialer::dial_through_relay(ChannelId channel, Outage& outage, Time now) {
  outage.relay_at = now + doubled(kRetryPeriod, outage.relay_dials / kRelays, 32 * kRetryPeriod);
  const std::vector<JobRank> relays =
      relays_to(channel.peer, now - outage.began_at >= scaled(kDirectDialsFirst) + path_setup_);
  if (relays.empty()) return;
  const Route route{channel,
                    relays[outage.relay_dials++ % std::min<size_t>(kRelays, relays.size())]};
  const bool begun = connector_.stage(route) == Stage::kShakingHands;
  if (!begun || outage.relay_dials > 2 * kRelays) connector_.dial(route);
}

// One on each third node, the nearest to the peer's first. A rank with few neighbours may know
// none, and then takes those nodes' first ranks.
std::vector<JobRank> TcpDialer::relays_to(JobRank peer, bool may_be_strangers) const {
  const uint32_t target = node_of(peer);
  std::map<std::pair<uint32_t, uint32_t>, JobRank> by_distance;
  const auto add = [&](JobRank relay) {
    if (const uint32_t node = node_of(relay); node != target && node != node_of(self_))
      by_distance.try_emplace({std::max(node, target) - std::min(node, target), node}, relay);
  };
  const auto members = nodes_.members_with ? nodes_.members_with(peer) : std::span<const JobRank>();
  for (const JobRank known : healthy_peers()) {
    if (members.empty() || std::ranges::find(members, known) != members.end()) add(known);
  }
  if (by_distance.empty() && may_be_strangers) std::ranges::for_each(members, add);
  const auto relays = std::views::values(by_distance);
  return {relays.begin(), relays.end()};
}

// In order of rank.
std::vector<JobRank> TcpDialer::healthy_peers() const {
  std::vector<JobRank> peers;
  for (const ChannelId channel : client_.direct_channels()) {
    const auto has_outage = [&](Lane lane) {
      return outages_.contains(ChannelId{channel.peer, lane}.packed());
    };
    if (std::ranges::none_of(kReliableLanes, has_outage)) peers.push_back(channel.peer);
  }
  std::ranges::sort(peers);
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  return peers;
}

void TcpDialer::handle_pong(JobRank peer, Time pinged_at, Time now) {
  for (const Lane lane : kReliableLanes) {
    const ChannelId channel{peer, lane};
    Outage* outage = find(channel);
    if (outage == nullptr) continue;
    outage->first_pong_at = std::min(outage->first_pong_at, now);
    outage->ponged_at = now;
    const bool begun = connector_.stage(direct(channel)) == Stage::kShakingHands;
    const Duration allowance =
        begun ? doubled(kRetryPeriod, outage->abandoned_handshakes, 5 * kRetryPeriod)
              : kRetryPeriod / 2;
    // A handshake on a slow rail keeps the others from being dialed, so that rail must be alive.
    const Duration rail_trip =
        std::min(connector_.slowest_rail_trip(direct(channel)), outage->test.longest_trip());
    const Duration trip = std::max(now - pinged_at, rail_trip);
    if (now >= std::max(outage->dial_at, outage->dialed_at + allowance + 4 * trip)) {
      outage->abandoned_handshakes += begun ? 1 : 0;
      dial_directly(channel, *outage, now);
    }
    if (!outage->cause.recurring)
      outage->relay_at = std::max(outage->relay_at, outage->began_at + scaled(kDirectDialsFirst));
    outage->test.handle_pong(pinged_at, now);
  }
}

void TcpDialer::handle_returned(JobRank peer, Rail rail, Time sent_at, Time now) {
  for (const Lane lane : kReliableLanes) {
    if (Outage* outage = find({peer, lane})) outage->test.handle_returned(rail, sent_at, now);
  }
}

// The limit leaves time for a verdict within the timeout, but always outlasts a harmless cut and
// the first relays. A rank that cannot reach a relay either lets its peers complain first.
void TcpDialer::judge(ChannelId channel, const Outage& outage, Time now) {
  const Duration longest = std::max(timeout_ * 13 / 20 - time_for_verdicts_, timeout_ * 3 / 8);
  Duration limit = std::max(longest - kUsualSilence, kUsualSilence);
  if (outage.cause.why.empty()) limit += time_to_open(outage);
  if (!outage.relay_reached) limit += scaled(3 * kRetryPeriod);
  // A second fault may end the test, and must not put off the error for the first.
  const bool is_cut_short = outage.test.doubts_tcp() && now - outage.ponged_at >= timeout_ / 3;
  if (now - outage.began_at < limit || !(outage.test.is_tcp_blocked() || is_cut_short)) return;
  const std::string why =
      outage.failure.empty() ? "datagrams pass, but TCP does not" : outage.failure;
  report_loss(channel, outage, why, cut_off_node(channel.peer, outage));
}

// A path is open once it has carried a datagram there and back. Before its first connection a
// process is still starting, and has no deadline to keep.
Duration TcpDialer::time_to_open(const Outage& outage) const {
  if (!has_connected_) return path_setup_;
  return std::min(path_setup_, outage.first_pong_at - outage.began_at);
}

// It is this one if it has tried a third node, and failed there too.
Culprit TcpDialer::cut_off_node(JobRank peer, const Outage& outage) const {
  const bool tried =
      outage.relay_dials > 0 || std::ranges::any_of(outages_, [&](const auto& other) {
        return ChannelId::unpack(other.first).peer != peer;
      });
  return tried && !outage.relay_reached ? Culprit::kOwnNode : Culprit::kPeersNode;
}

// A path that stalls takes both lanes with it, so the other one need not find that out for itself.
void TcpDialer::on_connected(Route route, Fd socket) {
  const Outage* outage = find(route.channel);
  const bool was_down = outage != nullptr && !outage->relayed;
  has_connected_ = true;
  client_.on_connected(route, std::move(socket));
  handle_up(route.channel, monotonic_now(), route.relayed());
  if (!route.relayed() || !was_down) return;
  for (const ChannelId other : client_.direct_channels()) {
    if (other.peer == route.channel.peer) connector_.dial({other, route.via});
  }
}

void TcpDialer::on_dial_failed(Route route, int error, std::string why) {
  Outage* outage = find(route.channel);
  if (outage == nullptr || route.relayed()) return;
  const Time now = monotonic_now();
  outage->dial_at = now + doubled(100us, outage->failures++, outage->relayed ? 1s : kRetryPeriod);
  due_ = std::min(due_, outage->dial_at);
  // Before the outage is judged, which would take it for a cut and blame a whole node.
  if (is_shortage(error) && !outage->relayed && now - outage->began_at >= timeout_ / 4)
    throw Error(LC_ERR_RESOURCE,
                "cannot open a connection: " + why + (error == EMFILE ? " (see ulimit -n)" : ""));
  // An earlier answer says more than that the port has since been closed.
  if (outage->failure.empty() || error != ECONNREFUSED) outage->failure = std::move(why);
  if (error == ECONNREFUSED) return handle_refusal(route.channel, *outage, now);
  if (error != ETIMEDOUT && error != EHOSTUNREACH) outage->test.handle_refusal();
}

// A firewall refuses just as a closed port does. Only an exit also closes a connection in good
// order, and only a peer that lives answers a ping. One that exits with bytes unread resets its
// connections, and so gives neither sign: then the heartbeats find the loss, as after a cut.
void TcpDialer::handle_refusal(ChannelId channel, Outage& outage, Time now) {
  if (outage.relayed) return;
  outage.refused_since = std::min(outage.refused_since, now);
  const bool has_ended =
      outage.cause.closed ||
      has_left_port(decode_tcp_address(directory_(channel.peer)).express, endpoint().ip);
  if (has_ended || now - std::max(outage.refused_since, outage.ponged_at) >= timeout_) {
    report_loss(channel, outage, outage.failure, Culprit::kPeer, has_ended);
  } else if (outage.ponged_at > outage.refused_since) {
    outage.test.handle_refusal();
  }
}

void TcpDialer::on_relay_reached(ChannelId channel) {
  if (Outage* outage = find(channel)) outage->relay_reached = true;
}

void TcpDialer::on_relay_request(JobRank target, Fd caller) {
  const auto is_beside_target = [&](JobRank peer) { return node_of(peer) == node_of(target); };
  // An untried path can be slow to open, and where that is so, opening many more does harm.
  const bool may_open = path_setup_ == Duration(0) && target < nodes_.node_of.size();
  if (!may_open && std::ranges::none_of(healthy_peers(), is_beside_target)) return;
  if (Fd onward = connector_.connect(target, rail_for({target, Lane::kControl})).socket)
    relay_.open(std::move(caller), std::move(onward));
}

void TcpDialer::report_loss(ChannelId channel, const Outage& outage, std::string_view why,
                            Culprit culprit, bool is_final) {
  const std::string& before = outage.cause.why;
  client_.on_unreachable(
      channel.peer,
      {fmt::format("cannot connect from {} to {}: {}{}", to_string(endpoint()),
                   to_string(decode_tcp_address(directory_(channel.peer)).stream), why,
                   before.empty() ? "" : " (the last connection: " + before + ")"),
       culprit, is_final});
}

}  // namespace lc::net
