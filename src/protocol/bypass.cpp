#include "protocol/bypass.hpp"

#include <algorithm>
#include <utility>

namespace lc::protocol {

namespace {

using namespace std::chrono_literals;

// A few of the transport's checks: how long a silence, and an answer through a relay, are believed.
constexpr Duration kBelief = 200ms;
// A peer that has been quiet for longer may have left the job.
constexpr Duration kLongestQuiet = 5s;
// Nodes with near numbers are likely to have connections to the same others. Several take turns,
// since a relay's own paths can stall.
constexpr size_t kRelays = 4;
// Three turns of each. Without an answer through it for so long, a relay has swallowed its copies.
constexpr Duration kRelayPatience = 600ms;
// A peer that only sends is given a receipt after this much, which bounds what it keeps.
constexpr uint64_t kMostUntoldBytes = kMiB;
constexpr uint64_t kKeptParcelBytes = kKiB;

uint64_t distance(JobRank a, JobRank b) { return a > b ? a - b : b - a; }

}  // namespace

bool Bypass::Peer::in_touch(Time now) const { return heard && now < *heard + kLongestQuiet; }

void Bypass::keep(Time now, Parcel& parcel) {
  Peer& peer = peers_[parcel.to];
  parcel.trail = {.serial = ++peer.serial, .received = peer.received};
  peer.untold_bytes = 0;
  Kept& kept = peer.kept.emplace_back(Kept{parcel});
  if (now < std::min(peer.relay_until, peer.silent_until)) relay_copy(now, peer, kept);
}

// The serial stays, or the receipts would stop at it.
void Bypass::cancel(CommId comm) {
  for (auto& [rank, peer] : peers_) {
    for (Kept& kept : peer.kept) {
      if (kept.parcel.comm != comm || !kept.parcel.message.payload) continue;
      kept.parcel.message = {};
      kept.parcel.stamp.kind = Stamp::Kind::kReceipt;
    }
  }
}

bool Bypass::is_valid(JobRank from, const Trail& trail) const {
  if (!trail.relayed()) return true;
  return trail.origin < job_ranks_ && trail.target < job_ranks_ && trail.origin != self_ &&
         trail.target != from && (trail.target == self_) == (trail.origin != from);
}

bool Bypass::is_new(JobRank from, const Trail& trail) const {
  if (!is_valid(from, trail)) return false;
  if (trail.serial == 0 || is_for_another(trail)) return true;
  const auto peer = peers_.find(trail.relayed() ? trail.origin : from);
  return peer == peers_.end() ||
         (trail.serial > peer->second.received && !peer->second.beyond.contains(trail.serial));
}

std::optional<JobRank> Bypass::handle_arrival(Time now, JobRank from, const Parcel& parcel) {
  const Trail& trail = parcel.trail;
  const Stamp::Kind kind = parcel.stamp.kind;
  const bool own_affair = kind == Stamp::Kind::kQuestion || kind == Stamp::Kind::kReceipt;
  if (trail.serial == 0 && !trail.relayed() && !own_affair) return from;
  if (!is_valid(from, trail)) return std::nullopt;
  peers_[from].heard = now;
  if (is_for_another(trail)) {
    // An untried path is slow to open, and its failure would end a job that never needed it.
    const auto target = peers_.find(trail.target);
    if (target == peers_.end() || !target->second.in_touch(now)) return std::nullopt;
    outgoing_.push_back(parcel);
    outgoing_.back().to = trail.target;
    outgoing_.back().urgency = parcel.message.payload ? Urgency::kHandover : Urgency::kControl;
    return std::nullopt;
  }

  const JobRank origin = trail.relayed() ? trail.origin : from;
  Peer& peer = peers_[origin];
  while (!peer.kept.empty() && peer.kept.front().parcel.trail.serial <= trail.received) {
    peer.kept.pop_front();
    peer.advanced = now;
  }
  const bool first_copy = note_serial(peer, trail.serial);
  if (first_copy)
    peer.untold_bytes += parcel.message.payload ? parcel.message.payload->bytes : kKeptParcelBytes;
  if (kind == Stamp::Kind::kQuestion || peer.untold_bytes > kMostUntoldBytes)
    tell(origin, Stamp::Kind::kReceipt, from);
  if (kind == Stamp::Kind::kReceipt && trail.relayed()) handle_answer(now, origin, from);
  return first_copy && !own_affair ? std::optional(origin) : std::nullopt;
}

bool Bypass::note_serial(Peer& peer, uint64_t serial) {
  if (serial <= peer.received || !peer.beyond.insert(serial).second) return false;
  while (peer.beyond.erase(peer.received + 1) > 0) ++peer.received;
  return true;
}

void Bypass::handle_silence(Time now, JobRank peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  found->second.silent_until = now + kBelief;
  if (const auto relay = next_relay(now, peer)) tell(peer, Stamp::Kind::kQuestion, *relay);
}

void Bypass::handle_answer(Time now, JobRank origin, JobRank relay) {
  Peer& peer = peers_.at(origin);
  if (now >= peer.silent_until) return;
  if (peer.repeat_gap == 0ms || now >= peer.relay_until + kLongestQuiet) peer.repeat_gap = kBelief;
  peer.relay = relay;
  peer.relay_until = now + kBelief;
  peer.answered[relay] = now;
  repeat_if_overdue(now, peer);
  for (Kept& kept : peer.kept) {
    if (!kept.relayed || now >= peer.answered[kept.relay] + kRelayPatience)
      relay_copy(now, peer, kept);
  }
}

void Bypass::relay_copy(Time now, const Peer& peer, Kept& kept) {
  kept.relayed = now;
  kept.relay = peer.relay;
  send(kept.parcel, peer.relay);
}

// Receipts do not tell what has come beyond a gap, so while its relay works only the gap is relayed
// again. Its copy may only be queued, and then each repeat adds to the queue: so they become ever
// rarer.
void Bypass::repeat_if_overdue(Time now, Peer& peer) {
  if (peer.kept.empty()) return;
  Kept& gap = peer.kept.front();
  if (!gap.relayed || now < std::max(*gap.relayed, peer.advanced) + peer.repeat_gap) return;
  peer.repeat_gap = std::min(2 * peer.repeat_gap, kLongestQuiet);
  relay_copy(now, peer, gap);
}

std::optional<JobRank> Bypass::next_relay(Time now, JobRank target) {
  std::vector<JobRank> fit;
  for (const auto& [rank, peer] : peers_) {
    if (rank != target && peer.in_touch(now) && now >= peer.silent_until) fit.push_back(rank);
  }
  if (fit.empty()) return std::nullopt;
  std::ranges::stable_sort(fit, {}, [&](JobRank rank) { return distance(rank, target); });
  return fit[peers_.at(target).questions++ % std::min(kRelays, fit.size())];
}

// How long the copies take is beside the point: on a congested link that can be seconds.
bool Bypass::carries_all(Time now, JobRank peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now >= found->second.unkept_until &&
         now < found->second.relay_until;
}

void Bypass::tell(JobRank to, Stamp::Kind kind, JobRank through) {
  peers_.at(to).untold_bytes = 0;
  send({.to = to, .urgency = Urgency::kControl, .stamp = {.kind = kind}}, through);
}

void Bypass::send(Parcel parcel, JobRank through) {
  parcel.trail.received = peers_.at(parcel.to).received;
  if (through != parcel.to) {
    parcel.trail.origin = self_;
    parcel.trail.target = std::exchange(parcel.to, through);
  }
  outgoing_.push_back(std::move(parcel));
}

std::optional<Parcel> Bypass::poll() {
  if (outgoing_.empty()) return std::nullopt;
  Parcel parcel = std::move(outgoing_.front());
  outgoing_.pop_front();
  return parcel;
}

}  // namespace lc::protocol
