#include "protocol/flow/pacer.hpp"

#include <algorithm>
#include <ranges>

namespace lc::protocol {

namespace {

constexpr Duration kLongestLease = std::chrono::seconds(1);
// Twice the time between a sleeping driver's looks at its link, and a little to wake.
constexpr Duration kLongestBacklog = std::chrono::microseconds(250);

constexpr Duration kTimeSlice = std::chrono::milliseconds(1);

uint32_t saturated(uint64_t bytes) { return std::min<uint64_t>(bytes, UINT32_MAX); }

}  // namespace

std::optional<Envelope> Pacer::poll(Time now, uint64_t backlog_bytes) {
  if (grant_scheduler_.poll_timeout() <= now) grant_scheduler_.handle_timeout(now);
  // A round trip's worth has left already. If that counted, the link would never seem to run dry.
  if (backlog_ == Backlog::kUntilAcknowledged)
    backlog_bytes -= std::min(backlog_bytes, estimator_.bytes_in(estimator_.round_trip()));
  while (!outbox_.empty()) {
    std::optional<Envelope> envelope = outbox_.poll(/*link_has_room=*/false);
    if (!envelope) envelope = outbox_.poll(link_has_room(now, backlog_bytes));
    if (!envelope) return std::nullopt;
    if (needs_grant(now, *envelope)) {
      hold(now, std::move(*envelope));
      continue;
    }
    Stamp& stamp = envelope->stamp;
    stamp.sent = now;
    estimator_.report(envelope->to, stamp);
    if (const Payload& payload = envelope->message.payload)
      rate_limit_.handle_sent(now, envelope->to, payload->bytes, estimator_.recent_bytes_per_ns());
    if (stamp.has_message()) stamp.bytes = saturated(backlog_bytes);
    return envelope;
  }
  limit_.handle_idle();
  rate_wait_end_ = kNever;
  return std::nullopt;
}

// A driver may learn up to a round trip late that bytes have left.
bool Pacer::link_has_room(Time now, uint64_t backlog_bytes) {
  if (pacing_.mode == Pacing::Mode::kOff) return true;
  const Duration lead =
      std::max(link().round_trip, driver_ == Driver::kHasOwnCore ? kLongestBacklog : kTimeSlice);
  rate_wait_end_ = rate_limit_.busy_until() - lead;
  if (now < rate_wait_end_) {
    limit_.handle_idle();
    return false;
  }
  rate_wait_end_ = kNever;
  BacklogLimit::Bounds bounds{.floor_bytes = estimator_.bytes_in(estimator_.round_trip())};
  if (estimator_.ready() && driver_ == Driver::kHasOwnCore)
    bounds.ceiling_bytes = std::min(bounds.ceiling_bytes, estimator_.bytes_in(kLongestBacklog));
  return limit_.has_room(now, backlog_bytes, bounds);
}

bool Pacer::needs_grant(Time now, const Envelope& envelope) const {
  if (!envelope.message.payload || envelope.stamp.kind == Stamp::Kind::kGrantedMessage)
    return false;
  if (pacing_.mode != Pacing::Mode::kAuto) return pacing_.mode == Pacing::Mode::kStatic;
  const Gate* gate = gates_.find(envelope.to);
  return gate && (now < std::max(gate->lease_end, gate->lossy_until) || !gate->held.empty());
}

// While an ask is open, later payloads wait to share one, unless they are more urgent.
void Pacer::hold(Time now, Envelope envelope) {
  Gate& gate = gates_.find_or_add(envelope.to);
  const auto place = std::ranges::upper_bound(gate.held, envelope.urgency, {}, &Envelope::urgency);
  const bool first = place == gate.held.begin();
  gate.held.insert(place, std::move(envelope));
  if (first) ask_for_the_rest(now, gate);
}

void Pacer::ask_for_the_rest(Time now, Gate& gate) {
  if (gate.held.size() <= gate.asked) return;
  const Envelope& first = gate.held.front();
  const uint16_t payloads = std::min<size_t>(gate.held.size() - gate.asked, UINT16_MAX);
  gate.asked += payloads;
  outbox_.push({.to = first.to,
                .urgency = Urgency::kControl,
                .stamp = {.lease = Stamp::ShortDuration(now < gate.lossy_until),
                          .bytes = saturated(first.message.payload->bytes),
                          .payloads = payloads,
                          .kind = Stamp::Kind::kAsk,
                          .urgency = first.urgency}});
}

void Pacer::handle_arrival(Time now, JobRank from, const Stamp& stamp, uint64_t payload_bytes) {
  estimator_.observe(now, from, stamp, payload_bytes);
  if (stamp.delay.count() > 0) rate_limit_.handle_delay(stamp.delay);
  if (stamp.kind == Stamp::Kind::kAsk) {
    grant_scheduler_.handle_ask(now, from, stamp);
  } else if (stamp.kind == Stamp::Kind::kGrant) {
    handle_grant(now, from, stamp);
  } else if (payload_bytes > 0) {
    grant_scheduler_.handle_payload(now, from, payload_bytes,
                                    stamp.kind == Stamp::Kind::kGrantedMessage);
  }
}

void Pacer::handle_grant(Time now, JobRank from, const Stamp& grant) {
  Gate& gate = gates_.find_or_add(from);
  gate.lease_end = now + std::min<Duration>(grant.lease, kLongestLease);
  // The end of a lease also frees those that have not been asked for yet.
  const bool free = pacing_.mode == Pacing::Mode::kAuto && gate.lease_end == now;
  const auto end =
      free ? gate.held.end()
           : gate.held.begin() + std::min<ptrdiff_t>(grant.payloads, std::ssize(gate.held));
  for (Envelope& envelope : std::span(gate.held.begin(), end) | std::views::reverse) {
    envelope.stamp.kind = Stamp::Kind::kGrantedMessage;
    outbox_.push_front(std::move(envelope));
  }
  gate.held.erase(gate.held.begin(), end);
  gate.asked -= std::min<size_t>(gate.asked, grant.payloads);
  if (gate.held.size() >= 2 * gate.asked) ask_for_the_rest(now, gate);
}

void Pacer::handle_loss(Time now, JobRank to) {
  rate_limit_.handle_loss(to);
  gates_.find_or_add(to).lossy_until = now + kLongestLease;
}

void Pacer::cancel(CommId comm) {
  outbox_.cancel(comm);
  gates_.for_each([&](Gate& gate) {
    std::erase_if(gate.held, [&](const Envelope& envelope) { return envelope.comm == comm; });
  });
}

}  // namespace lc::protocol
