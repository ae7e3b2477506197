// How the TCP transport notices that a connection has ended or stalled, and replaces it or gives
// up.

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "base/spool.hpp"
#include "net/tcp_transport_class.hpp"

namespace lc::net {
namespace {

using namespace std::chrono_literals;

// On a busy link a silent connection gets up to this many times as long.
constexpr int kBusyLinkTimeout = 15;

// Longer than a step, in which a frame goes the other way and takes the acknowledgement along.
constexpr Duration kAcknowledgementPeriod = 1s;

// Connections that carry nothing must not follow each other too fast.
Duration delay_after(uint32_t fruitless_connections) {
  constexpr std::array<Duration, 7> kDelays{0ms, 0ms, 1ms, 4ms, 16ms, 64ms, 256ms};
  return kDelays[std::min<size_t>(fruitless_connections, kDelays.size() - 1)];
}
constexpr uint32_t kRecurringFailures = 4;

}  // namespace

void TcpTransport::on_connected(Route route, Fd socket) {
  Channel& connected = channel(route.channel);
  if (rails_) rails_->handle_connected(route, socket.get());
  if (burst_bytes_ > 0 && route.channel.is_bulk()) grow_receive_buffer(socket.get(), burst_bytes_);
  connected.attach(poller_, std::move(socket), route.relayed(), monotonic_now());
  connected.ended = {};
  needs_ticks_ = true;
  schedule(connected);
}

void TcpTransport::on_unreachable(JobRank peer, TcpDialer::Loss loss) {
  lost_.try_emplace(peer, std::move(loss));
  losses_to_report_.insert(peer);
}

std::vector<ChannelId> TcpTransport::direct_channels() const {
  std::vector<ChannelId> direct;
  for (const auto& [id, each] : channels_) {
    if (each.connected() && !each.relayed()) direct.push_back(each.id());
  }
  return direct;
}

// The peer cannot reach us. Trying the way back shows which of the two is cut off from the rest.
void TcpTransport::on_ping(JobRank from) {
  for (const Lane lane : kReliableLanes) {
    Channel* back = find({from, lane});
    if (back == nullptr || back->needs_checks()) continue;
    back->queue_keepalive();
    schedule(*back);
  }
}

void TcpTransport::on_pong(JobRank from, Time pinged_at) {
  const Time now = monotonic_now();
  if (pinged_at > now || pinged_at <= now - 1min) return;
  dialer_.handle_pong(from, pinged_at, now);
  if (rails_) rails_->handle_pong(from, pinged_at, now);
  for (const Lane lane : kReliableLanes) {
    if (Channel* each = find({from, lane})) {
      each->handle_pong(pinged_at, now);
      try_longer_packets(*each);
    }
  }
}

// A channel that rests answers too: a proxy may have kept its reset from the peer.
std::optional<Receipt> TcpTransport::receipt_for(ChannelId id) {
  if (const auto rested = shelved_.find(id.packed()); rested != shelved_.end())
    return rested->second.receipt();
  const Channel* asked = find(id);
  return asked != nullptr ? asked->receipt() : std::nullopt;
}

void TcpTransport::on_receipt(ChannelId id, Time asked_at, Receipt receipt) {
  const Time now = monotonic_now();
  if (Channel* asking = find(id); asking != nullptr && asked_at <= now)
    asking->handle_receipt(asked_at, receipt, now);
}

TcpTransport::Channel* TcpTransport::find(ChannelId id) {
  const auto entry = channels_.find(id.packed());
  return entry == channels_.end() ? nullptr : &entry->second;
}

// A pong is known by its ping's time, so each ping reads the clock anew.
void TcpTransport::try_longer_packets(Channel& channel) {
  if (!channel.sends_short_packets()) return;
  const Time now = monotonic_now();
  const std::optional<uint32_t> bytes = channel.begin_long_ping(now);
  if (!bytes) return;
  const JobRank peer = channel.id().peer;
  express_.ping(peer, now, *bytes);
  if (!channel.lacks_long_packets() || std::exchange(has_warned_of_mtu_, true)) return;
  const std::string warning = fmt::format(
      "latecomer: warning: packets of {} bytes do not get from {} to {}, so shorter ones are sent,"
      " which is slow. Unless that link is overloaded, check its MTU.\n",
      *bytes, to_string(dialer_.endpoint()),
      to_string(decode_tcp_address(directory_(peer)).stream));
  print_to_stderr(warning);
}

void TcpTransport::tick(Receiver& receiver, Time now) {
  next_tick_ = now + kStallCheckPeriod;
  const bool acknowledging = now >= next_acknowledgements_;
  if (acknowledging) next_acknowledgements_ = now + kAcknowledgementPeriod;
  needs_ticks_ = false;
  std::set<JobRank> stalled;
  for (auto& [id, each] : channels_) {
    if (each.needs_checks() && each.id().is_bulk() && each.has_lost_packets())
      receiver.on_packets_lost(each.id().peer);
    const bool watched = each.needs_checks() || each.awaits_receipt();
    if (watched && check(each, now)) stalled.insert(each.id().peer);
    if (watched) try_longer_packets(each);
    if (each.begin_asking(now)) express_.ask_for_receipt(each.id(), now);
    if (each.relayed()) each.queue_keepalive();
    if (rails_) rails_->check(each, now);
    if (acknowledging) each.queue_overdue_acknowledgement();
    schedule(each);
    needs_ticks_ |= each.needs_checks() || each.awaits_receipt();
  }
  if (rails_) rails_->tick(now);
  for (const JobRank peer : stalled) receiver.on_stalled(peer);
}

// Returns whether a stall is to be reported.
bool TcpTransport::check(Channel& channel, Time now) {
  const TcpChannel::Health health = channel.check(now, longest_answer_time_);
  if (health.needs_ping) express_.ping(channel.id().peer, now);
  if (health.silent) {
    replace(channel, now,
            {.why = "it fell silent",
             .holds_data = health.holds_data,
             .silence = health.silence,
             .short_packets = channel.sends_short_packets()});
    if (health.may_flood) channel.disconnect(now);
  } else if (channel.connected()) {
    dialer_.handle_up(channel.id(), now, channel.relayed());
  }
  return health.stalled;
}

// While other connections carry vectors, a silent one may only be losing the fight for a full
// queue. If the job needs it, they soon stop, and it then has its whole time on an idle link.
Duration TcpTransport::time_limit(Time now) const {
  const bool busy = now - bulk_read_at_ < dead_path_timeout_;
  return busy ? kBusyLinkTimeout * dead_path_timeout_ : dead_path_timeout_;
}

void TcpTransport::replace_ended(Receiver& receiver) {
  while (!ended_.empty()) {
    Channel& channel = *ended_.back();
    ended_.pop_back();
    const TcpChannel::Moved ended = std::exchange(channel.ended, {});
    if (ended.end == nullptr) continue;
    channel.read_remains(receiver, scratch_);
    const bool closed = ended.closed && !channel.relayed();
    const bool damaged = channel.damaged();
    const Time now = monotonic_now();
    channel.handle_end(now);
    needs_ticks_ = true;
    replace(channel, now, {.why = ended.end, .closed = closed, .damaged = damaged});
  }
}

// Where a path lets handshakes pass and loses or damages all else, no connection will help. One
// that crawls is overloaded, and counts as busy.
void TcpTransport::replace(Channel& channel, Time now, TcpDialer::Cause cause) {
  const TcpChannel::FailedAttempts failed_attempts = channel.failed_attempts();
  cause.recurring = failed_attempts.connections >= kRecurringFailures;
  const Duration limit =
      failed_attempts.crawling ? kBusyLinkTimeout * dead_path_timeout_ : time_limit(now);
  const bool hopeless = cause.recurring && now - failed_attempts.since >= limit;
  if (!hopeless && !channel.beyond_repair()) {
    cause.delay = delay_after(failed_attempts.connections);
    return dialer_.handle_down(channel.id(), now, std::move(cause));
  }
  const JobRank peer = channel.id().peer;
  on_unreachable(
      peer, {fmt::format("the connection from {} to {} ended: {}{}", to_string(dialer_.endpoint()),
                         to_string(decode_tcp_address(directory_(peer)).stream), cause.why,
                         hopeless ? ", and nothing gets through on new ones" : ""),
             hopeless ? Culprit::kPeersNode : Culprit::kPeer, !hopeless});
}

// A peer's last frames may wait on any lane, whichever of them ended first.
void TcpTransport::report_losses(Receiver& receiver) {
  if (losses_to_report_.empty()) return;
  for (const JobRank peer : std::exchange(losses_to_report_, {})) {
    const auto [reason, culprit, for_good] = lost_.at(peer);
    dialer_.give_up(peer, for_good);
    for (const Lane lane : kReliableLanes) drop_channel({peer, lane}, for_good, receiver);
    losses_to_report_.erase(peer);
    if (!for_good) lost_.erase(peer);
    for_good ? receiver.on_lost(peer, reason) : receiver.on_cut_off(peer, reason, culprit);
  }
}

void TcpTransport::drop_channel(ChannelId id, bool for_good, Receiver& receiver) {
  Channel& lost = channel(id);
  if (lost.connected()) lost.read_remains(receiver, scratch_);
  for (auto* list :
       {&scheduled_[static_cast<size_t>(id.lane)], &departing_, &ended_, &unread_, &busy_})
    std::erase(*list, &lost);
  if (!for_good) {
    lost.rest(monotonic_now());
    lost.scheduled = false;
    lost.ended = {};
    shelved_.reserve(shelved_.size() + 1);
    shelved_.insert(channels_.extract(id.packed()));
  }
  channels_.erase(id.packed());
}

}  // namespace lc::net
