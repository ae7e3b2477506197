#include "protocol/flow/grant_scheduler.hpp"

#include <algorithm>

namespace lc::protocol {

namespace {

// Besides the round trip: the payload itself, and one ahead of it.
constexpr double kTurnaroundPayloads = 2;
// Where a link is first in, first out, an ask and its grant each wait behind a backlog.
constexpr double kTurnaroundBacklogs = 2;
// Before anything has been measured.
constexpr Duration kFirstTurnaround = std::chrono::milliseconds(1);

// These are in turnarounds.
constexpr double kForeignQueueLimit = 0.4;
// Even a queue that is kept short shows this much, for as long as the other traffic lasts.
constexpr double kForeignQueueTrace = 0.15;
// Leases go on this long after the other traffic has gone, to drain what senders have held back.
constexpr int kCooldown = 12;
constexpr double kQueueAim = 0.5;
constexpr double kLargestWindow = 2;
// A lease outlasts a sender's round of its row.
constexpr int kLease = 16;
constexpr int kExpiry = 8;

// A window starts at this share of what an idle link carries in a turnaround, and is never less
// than this share of what it carries in a round trip.
constexpr double kWindowShare = 0.5;
// Fewer and larger grants save messages, but leave the link waiting for one sender.
constexpr uint64_t kGrantsInWindow = 2;
// Two rounds of the longest row.
constexpr size_t kRecentPayloads = 64;

}  // namespace

Duration GrantScheduler::turnaround() const {
  if (!estimator_.ready()) return kFirstTurnaround;
  return std::max(estimator_.time_for(kTurnaroundBacklogs * estimator_.backlog_bytes()),
                  estimator_.round_trip() +
                      estimator_.time_for(kTurnaroundPayloads * estimator_.payload_bytes()));
}

bool GrantScheduler::congested() const {
  if (pacing_.mode != Pacing::Mode::kAuto || !estimator_.ready()) return false;
  const Duration limit = turnaround();
  return estimator_.queue_delay() > limit &&
         estimator_.foreign_delay() > kForeignQueueLimit * limit;
}

// Leases end when the other traffic has gone, not when nobody waits: on a link that our own traffic
// fills, somebody always waits.
bool GrantScheduler::released(Time now) const {
  return pacing_.mode != Pacing::Mode::kStatic && now > foreign_seen_ + kCooldown * turnaround();
}

uint64_t GrantScheduler::window_bytes(Time now) const {
  return pacing_.mode == Pacing::Mode::kStatic || now < last_lease_end_ ? window_bytes_ : 0;
}

void GrantScheduler::handle_ask(Time now, JobRank from, const Stamp& ask) {
  if (ask.lease.count() > 0) {
    foreign_seen_ = now;
    if (window_bytes_ == 0) window_bytes_ = kWindowShare * estimator_.bytes_in(turnaround());
  }
  asks_.insert(std::ranges::upper_bound(asks_, ask.urgency, {}, &Ask::urgency),
               {from, ask.urgency, std::max(ask.bytes, 1U), ask.payloads});
  grant_what_fits(now);
}

void GrantScheduler::handle_payload(Time now, JobRank from, uint64_t bytes, bool granted) {
  if (recent_senders_.size() == kRecentPayloads) recent_senders_.pop_front();
  recent_senders_.push_back(from);
  const auto grant = granted ? std::ranges::find(grants_, from, &Grant::to) : grants_.end();
  if (grant != grants_.end()) {
    granted_bytes_ -= grant->bytes;
    grants_.erase(grant);
  }
  if (pacing_.mode == Pacing::Mode::kAuto && estimator_.ready()) steer(granted ? bytes : 0);
  if (estimator_.foreign_delay() > kForeignQueueTrace * turnaround()) foreign_seen_ = now;
  grant_what_fits(now);
  if (congested()) lease_to_recent_senders(now);
}

// A whole window of payloads changes the window by half at most.
void GrantScheduler::steer(uint64_t bytes) {
  const double aim = kQueueAim * turnaround().count();
  const double error = std::max(-1.0, 1 - estimator_.queue_delay().count() / aim);
  const double change = error < 0 || !asks_.empty() ? error * bytes / 2 : 0;
  const double least =
      std::max<double>(2.0 * estimator_.payload_bytes(),
                       kWindowShare * estimator_.bytes_in(estimator_.round_trip()));
  const double most = kLargestWindow * estimator_.bytes_in(turnaround());
  window_bytes_ = std::max(least, std::min(window_bytes_ + change, most));
}

// Oldest first: the sender heard from longest ago is likely to be the next.
void GrantScheduler::lease_to_recent_senders(Time now) {
  if (now >= last_lease_end_) window_bytes_ = kWindowShare * estimator_.bytes_in(turnaround());
  for (const JobRank sender : recent_senders_) {
    if (lease_ends_.find_or_add(sender) <= now) send_grant(now, sender, 0);
  }
}

void GrantScheduler::grant_what_fits(Time now) {
  for (; !asks_.empty() && released(now); asks_.pop_front()) {
    send_grant(now, asks_.front().from, asks_.front().payloads);
  }
  while (!asks_.empty() && (grants_.empty() || granted_bytes_ < window_bytes_)) {
    Ask& ask = asks_.front();
    const JobRank to = ask.from;
    const uint16_t payloads = std::max<uint64_t>(
        1, std::min<uint64_t>(ask.payloads, window_bytes_ / kGrantsInWindow / ask.bytes));
    grants_.insert(grants_.end(), payloads, {to, ask.bytes, now + kExpiry * turnaround()});
    granted_bytes_ += payloads * ask.bytes;
    ask.payloads -= std::min(ask.payloads, payloads);
    if (ask.payloads == 0) asks_.pop_front();
    send_grant(now, to, payloads);
  }
}

void GrantScheduler::handle_timeout(Time now) {
  while (!grants_.empty() && grants_.front().expiry <= now) {
    const JobRank silent = grants_.front().to;
    granted_bytes_ -= grants_.front().bytes;
    grants_.pop_front();
    std::vector<uint16_t> others;
    std::erase_if(asks_, [&](const Ask& ask) {
      if (ask.from == silent) others.push_back(ask.payloads);
      return ask.from == silent;
    });
    for (const uint16_t payloads : others) send_grant(now, silent, payloads);
  }
  grant_what_fits(now);
}

void GrantScheduler::send_grant(Time now, JobRank to, uint16_t payloads) {
  const Duration lease =
      !released(now) && (congested() || !asks_.empty()) ? kLease * turnaround() : Duration(0);
  lease_ends_.find_or_add(to) = now + lease;
  last_lease_end_ = std::max(last_lease_end_, now + lease);
  outbox_.push({.to = to,
                .urgency = Urgency::kControl,
                .stamp = {.lease = lease, .payloads = payloads, .kind = Stamp::Kind::kGrant}});
}

}  // namespace lc::protocol
