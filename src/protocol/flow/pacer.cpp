#include "protocol/flow/pacer.hpp"

#include <algorithm>
#include <utility>

namespace lc::protocol {

namespace {

// Twice the time between a sleeping driver's looks at its link, and a little to wake.
constexpr Duration kLongestBacklog = std::chrono::microseconds(250);
// How late a driver that shares its core is likely to wake.
constexpr Duration kTimeSlice = std::chrono::milliseconds(1);
// In a tunnel the driver also waits while the cores carry packets, and the link should not.
constexpr int kRoundTripsAheadInTunnel = 3;
constexpr Duration kLongestLead = std::chrono::milliseconds(10);
constexpr Duration kLossMemory = std::chrono::seconds(10);

// Never zero, which in a stamp means none.
Stamp::ShortDuration for_stamp(Duration time) {
  return std::clamp<Duration>(time, Duration(1), Stamp::ShortDuration::max());
}

}  // namespace

std::optional<Envelope> Pacer::poll(Time now, uint64_t backlog_bytes, uint64_t others_bytes) {
  std::optional<Envelope> next;
  release(now, backlog_bytes, others_bytes,
          [&](Envelope& envelope) { next = std::move(envelope); });
  return next;
}

Envelope* Pacer::stamp_next(Time now, uint64_t backlog_bytes, uint64_t others_bytes) {
  uint64_t all_bytes = backlog_bytes + others_bytes;
  // A round trip's worth has left already. If that counted, the link would never seem to run dry.
  if (backlog_ == Backlog::kUntilAcknowledged && is_auto()) {
    const uint64_t left_bytes = link().bytes_in(link().round_trip);
    backlog_bytes -= std::min(backlog_bytes, left_bytes);
    all_bytes -= std::min(all_bytes, left_bytes);
  }
  Peer* peer = nullptr;
  Envelope* envelope = choose_next(now, backlog_bytes, peer);
  if (envelope) stamp(now, all_bytes, peer ? *peer : peers_.find_or_add(envelope->to), *envelope);
  return envelope;
}

// Gives its `peer` too, if that has been looked up.
Envelope* Pacer::choose_next(Time now, uint64_t backlog_bytes, Peer*& peer) {
  if (outbox_.has_control()) return &outbox_.front();
  while (!outbox_.empty() || held_.due() <= now) {
    if (!link_has_room(now, backlog_bytes)) return nullptr;
    if (held_.due() <= now) return &no_longer_held_.emplace(held_.pop());
    Envelope& next = outbox_.front();
    Peer& receiver = peers_.find_or_add(next.to);
    const Time due = earliest_for(receiver);
    if (now >= due && !held_.has(next.to)) return peer = &receiver, &next;
    held_.push(std::move(next), due);
    outbox_.drop_front();
  }
  backlog_limit_.handle_idle();
  awaits_backlog_ = false;
  poll_timeout_ = held_.due();
  return nullptr;
}

bool Pacer::link_has_room(Time now, uint64_t backlog_bytes) {
  if (!is_auto()) {
    awaits_backlog_ = pacing_.mode == Pacing::Mode::kStatic &&
                      !backlog_limit_.has_room_in_window(now, backlog_bytes, pacing_.window_bytes);
    poll_timeout_ = backlog_limit_.poll_timeout();
    return !awaits_backlog_;
  }
  const bool own_core = driver_ == Driver::kHasOwnCore;
  Duration lead = std::max(link().round_trip, own_core ? kLongestBacklog : kTimeSlice);
  if (link().runs_in_software())
    lead = std::max(lead, std::min(kRoundTripsAheadInTunnel * link().round_trip, kLongestLead));
  poll_timeout_ = rate_limit_.busy_until() - lead;
  if (now < poll_timeout_) {
    backlog_limit_.handle_idle();
    awaits_backlog_ = false;
    return false;
  }
  // A driver may learn up to a round trip late that bytes have left.
  BacklogLimit::Bounds bounds{.floor_bytes = link().bytes_in(link().round_trip)};
  if (own_core && link().knows_rate())
    bounds.ceiling_bytes = std::min(bounds.ceiling_bytes, link().bytes_in(kLongestBacklog));
  awaits_backlog_ = !backlog_limit_.has_room(now, backlog_bytes, bounds);
  poll_timeout_ = backlog_limit_.poll_timeout();
  return !awaits_backlog_;
}

Time Pacer::earliest_for(Peer& peer) {
  if (usual_delay_.known() && delays_show_queue(meter_.caught_up(), peer))
    peer.spacing.check_overdue(meter_.caught_up() - usual_delay_.upper_quartile());
  return peer.spacing.next();
}

void Pacer::stamp(Time now, uint64_t backlog_bytes, Peer& peer, Envelope& envelope) {
  Stamp& stamp = envelope.stamp;
  stamp.sent = now;
  stamp.least_lag = peer.path.least_lag;
  stamp.delay = std::exchange(peer.unreported_delay, {});
  stamp.backlog_bytes = std::min<uint64_t>(backlog_bytes, UINT32_MAX);
  if (!envelope.message.payload || !is_auto()) return;
  const uint64_t bytes = envelope.message.payload->bytes;
  peer.spacing.handle_sent(now, link().time_for(bytes * envelope.message.operation.plan.row_nodes),
                           backlog_ == Backlog::kUntilAcknowledged);
  if (!held_.empty()) held_.set_due(envelope.to, peer.spacing.next());
  if (backlog_ == Backlog::kUntilAcknowledged) return;
  rate_limit_.handle_sent(now, envelope.to, bytes, meter_.recent_bytes_per_ns());
  if (usual_delay_.known() && delays_show_queue(now, peer))
    stamp.tolerance = for_stamp(usual_delay_.fence() - link().round_trip);
}

void Pacer::handle_arrival(Time now, JobRank from, const Stamp& stamp, uint64_t payload_bytes) {
  if (stamp.sent == kNever) return meter_.observe_unstamped(now, payload_bytes);
  Peer& peer = peers_.find_or_add(from);
  const Duration delay = meter_.observe(now, peer.path, stamp, payload_bytes);
  if (backlog_ == Backlog::kUntilAcknowledged) return;
  if (payload_bytes > 0) peer.unreported_delay = for_stamp(delay);
  if (stamp.tolerance.count() > 0 && delay > stamp.tolerance)
    outbox_.push(from, 0, Urgency::kControl, {}, Stamp::Kind::kNotice);
  if (stamp.delay.count() == 0 || !is_auto()) return;
  // With the round trip, so that it is never so short as to be all noise.
  const Duration reported = link().round_trip + stamp.delay;
  // Notices tell only of the worst.
  if (stamp.kind != Stamp::Kind::kNotice) {
    learn_usual(reported);
    rate_limit_.handle_delay(stamp.delay);
  }
  adjust_spacing(from, peer, reported - std::min(stamp.delay, peer.waited_here));
}

// A payload that has waited for one of this node's cores seems to its receiver to have been queued
// in the network. A gap would only add to that wait. The news may come a few payloads later.
void Pacer::handle_written(Time now, JobRank to, Time departure) noexcept {
  Peer* peer = peers_.find(to);
  if (peer == nullptr) return;
  peer->waited_here =
      std::max(for_stamp(now - departure), peer->waited_here - peer->waited_here / 4);
}

// A driver that has been away cannot tell when the acknowledgement came, only when it had not.
void Pacer::handle_released(JobRank to, Time departure) noexcept {
  if (backlog_ != Backlog::kUntilAcknowledged || !is_auto()) return;
  Peer* peer = peers_.find(to);
  if (peer == nullptr) return;
  peer->spacing.handle_acknowledged();
  const Duration delay = meter_.caught_up() - departure;
  if (delay > Duration::zero()) learn_usual(delay);
  adjust_spacing(to, *peer, delay);
}

// Before the link is known a delay can come out as next to nothing. Quartiles that started there
// would take many vectors to rise, and meanwhile every delay would stand out.
void Pacer::learn_usual(Duration delay) {
  if (link().knows_rate() && link().round_trip > Duration::zero())
    usual_delay_.observe(std::max(delay, link().round_trip));
}

void Pacer::handle_loss(JobRank to) {
  rate_limit_.handle_loss(to);
  if (Peer* peer = peers_.find(to)) peer->lossy_until = meter_.caught_up() + kLossMemory;
}

// Packets that pass through software also wait for cores, now here and now there, and a gap would
// only add to that. So there it takes a loss to show that a receiver is overrun. If the rate is
// limited, that is the answer to the losses.
bool Pacer::delays_show_queue(Time now, const Peer& peer) const {
  return !link().runs_in_software() || (now < peer.lossy_until && rate_limit_.bytes_per_ns() == 0);
}

void Pacer::adjust_spacing(JobRank to, Peer& peer, Duration delay) {
  const Duration excess = usual_delay_.judge(to, delay);
  peer.spacing.handle_delay(delays_show_queue(meter_.caught_up(), peer) ? excess
                                                                        : Duration::zero());
  if (held_.empty()) return;
  held_.set_due(to, peer.spacing.next());
  poll_timeout_ = std::min(poll_timeout_, held_.due());
}

void Pacer::cancel(CommId comm) {
  outbox_.cancel(comm);
  held_.cancel(comm);
}

uint64_t Pacer::window_bytes() const {
  return is_auto() ? backlog_limit_.limit_bytes() : pacing_.window_bytes;
}

}  // namespace lc::protocol
