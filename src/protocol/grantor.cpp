#include "protocol/grantor.hpp"

#include <algorithm>

namespace lc::protocol {

namespace {

// Senders that take turns without a plan leave about this many payloads in a queue.
constexpr double kTargetPayloads = 2;
// Where a link is first in, first out, an ask and its grant each wait behind a backlog.
constexpr double kTargetBacklogs = 2;
// Before anything has been measured.
constexpr Duration kFirstTarget = std::chrono::milliseconds(1);

// These are in targets. Asking costs a round trip for each payload, which a queue of the node's own
// making is worth only if it is long: it delays no payload, as the link is working for them.
constexpr double kForeignQueueLimit = 0.4;
constexpr double kOwnQueueLimit = 4;
constexpr double kQueueAim = 0.5;
// A lease outlasts a sender's round of its row.
constexpr int kLeaseTargets = 16;
constexpr int kExpiryTargets = 8;

// A window starts at this share of what an idle link carries in a target, and is never less than
// this share of what it carries in a round trip.
constexpr double kWindowShare = 0.5;
// Two rounds of the longest row.
constexpr size_t kRecentPayloads = 64;

}  // namespace

Duration Grantor::target() const {
  if (!gauge_.ready()) return kFirstTarget;
  return std::max(gauge_.time_for(kTargetBacklogs * gauge_.backlog_bytes()),
                  gauge_.round_trip() + gauge_.time_for(kTargetPayloads * gauge_.payload_bytes()));
}

bool Grantor::congested() const {
  if (pacing_.mode != Pacing::Mode::kAuto || !gauge_.ready()) return false;
  const Duration limit = target();
  const Duration queue = gauge_.queue_delay();
  return queue > limit &&
         (gauge_.foreign_delay() > kForeignQueueLimit * limit || queue > kOwnQueueLimit * limit);
}

uint64_t Grantor::window_bytes(Time now) const {
  return pacing_.mode == Pacing::Mode::kStatic || now < last_lease_end_ ? window_bytes_ : 0;
}

void Grantor::handle_ask(Time now, JobRank from, Urgency urgency, uint64_t bytes) {
  asks_.insert(std::ranges::upper_bound(asks_, urgency, {}, &Ask::urgency), {from, urgency, bytes});
  grant_what_fits(now);
}

void Grantor::handle_payload(Time now, JobRank from, uint64_t bytes, bool granted) {
  if (recent_senders_.size() == kRecentPayloads) recent_senders_.pop_front();
  recent_senders_.push_back(from);
  const auto grant = granted ? std::ranges::find(grants_, from, &Grant::to) : grants_.end();
  if (grant != grants_.end()) {
    granted_bytes_ -= grant->bytes;
    grants_.erase(grant);
  }
  if (pacing_.mode == Pacing::Mode::kAuto && gauge_.ready()) steer(granted ? bytes : 0);
  grant_what_fits(now);
  if (congested()) lease_to_recent_senders(now);
}

// A whole window of payloads changes the window by half at most.
void Grantor::steer(uint64_t bytes) {
  const double aim = kQueueAim * target().count();
  const double error = std::max(-1.0, 1 - gauge_.queue_delay().count() / aim);
  const double change = error < 0 || !asks_.empty() ? error * bytes / 2 : 0;
  const double least = std::max<double>(2.0 * gauge_.payload_bytes(),
                                        kWindowShare * gauge_.bytes_in(gauge_.round_trip()));
  window_bytes_ = std::max(least, window_bytes_ + change);
}

// The one heard from longest ago is likely to be the next to send.
void Grantor::lease_to_recent_senders(Time now) {
  if (now >= last_lease_end_) window_bytes_ = kWindowShare * gauge_.bytes_in(target());
  for (const JobRank sender : recent_senders_) {
    if (lease_ends_[sender] <= now) send_grant(now, sender, 0);
  }
}

void Grantor::grant_what_fits(Time now) {
  while (!asks_.empty() && (grants_.empty() || granted_bytes_ < window_bytes_)) {
    const Ask ask = asks_.front();
    asks_.pop_front();
    grants_.push_back({ask.from, ask.bytes, now + kExpiryTargets * target()});
    granted_bytes_ += ask.bytes;
    send_grant(now, ask.from, 1);
  }
}

void Grantor::handle_timeout(Time now) {
  while (!grants_.empty() && grants_.front().expiry <= now) {
    const JobRank silent = grants_.front().to;
    granted_bytes_ -= grants_.front().bytes;
    grants_.pop_front();
    const auto others = std::erase_if(asks_, [&](const Ask& ask) { return ask.from == silent; });
    if (others > 0) send_grant(now, silent, others);
  }
  grant_what_fits(now);
}

void Grantor::send_grant(Time now, JobRank to, uint32_t payloads) {
  const Duration lease = congested() || !asks_.empty() ? kLeaseTargets * target() : Duration(0);
  lease_ends_[to] = now + lease;
  last_lease_end_ = std::max(last_lease_end_, now + lease);
  outbox_.push({.to = to,
                .urgency = Urgency::kControl,
                .stamp = {.lease = lease, .amount = payloads, .kind = Stamp::Kind::kGrant}});
}

}  // namespace lc::protocol
