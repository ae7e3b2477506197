#include "protocol/detection/detector.hpp"

namespace lc::protocol::recovery {

namespace {

// The least lag rises by one part in this many of the time that passes, since a peer's clock may
// run at another rate.
constexpr int kLagDriftDivisor = 16;
// Keeps arithmetic on what came over the wire from overflowing.
constexpr uint64_t kTimeMask = UINT64_MAX >> 3;
// It may be paused, and the shortest datagrams take least of its socket's buffer.
constexpr size_t kCommsNamedToSilentPeer = 8;

}  // namespace

// No queue is longer than a round trip through it. The rest is time that the peer's clock has lost,
// as when it stops with a paused virtual machine.
void Detector::Peer::note_lag(Duration lag, Duration round_trip, Time now) {
  const Duration drift = (now - heard_at.value_or(now)) / kLagDriftDivisor;
  least_lag = std::min(lag, least_lag.value_or(lag) + drift);
  queued = std::min(lag - *least_lag, round_trip);
  least_lag = lag - queued;
}

uint64_t Detector::next_serial() {
  return serial_ = std::max<uint64_t>(serial_ + 1, clock_.to_real(clock_.now()).count());
}

bool Detector::handle_heartbeat(JobRank from, const Heartbeat& heartbeat, Time now) {
  Peer& peer = peers_[from];
  if (heartbeat.serial <= peer.serial) return false;
  peer.serial = heartbeat.serial;
  const bool was_known = peer.path.is_known();
  // What has lain in the socket during a pause says nothing of the path.
  if (now - clock_.resumed_at() >= timing_.probe) {
    peer.path.note(heartbeat, clock_.real_now());
    // The first after a long gap may echo one that met a queue long ago.
    if (heartbeat.echo != 0 && peer.heard_at > now - timing_.silence)
      long_queues_.note_round_trip(peer.path.round_trip(), clock_.real_now());
    long_queues_.note(heartbeat.long_queue, clock_.real_now());
  }
  const Time asked_at = heartbeat.echo != 0 ? Time(heartbeat.echo & kTimeMask) : kLongAgo;
  peer.note_lag(now - Time(heartbeat.serial & kTimeMask),
                std::max(clock_.to_real(now) - asked_at, Duration(0)), now);
  if (peer.heard_at <= now - timing_.silence) peer.returned_at = now;
  note_deafness(peer, heartbeat.deaf_after, now);
  peer.heard_at = now;
  peer.whole_at = now - peer.path.lag() - heartbeat.impaired_units * timing_.unit;
  peer.asked_at = std::max(peer.asked_at, asked_at);
  if (!heartbeat.comms.empty()) peer.watched_back_at = now;
  if (heartbeat.is_reply) peer.answered_at = now;
  if (heartbeat.is_reply && peer.answers_for) peers_.at(*peer.answers_for).answered_at = now;
  if (heartbeat.wants_reply) send_reply(from);
  // The first round trip may include the time that the peer took to start.
  if (!was_known && peer.path.is_known()) send_heartbeat(from, {}, true);
  return true;
}

void Detector::send_reply(JobRank to) {
  sink_.send(to, encode(Heartbeat{false,
                                  next_serial(),
                                  {},
                                  true,
                                  false,
                                  echo_for(to),
                                  {},
                                  impaired_units(peek(to)),
                                  deaf_after(peek(to))}));
}

uint16_t Detector::impaired_units(const Peer& peer) const {
  const Time heard_at = clock_.real_time_of(peer.heard_at.value_or(kLongAgo));
  const Time now = clock_.real_now();
  if (now - heard_at < timing_.indirect && now - whole_at_ < timing_.indirect) return 0;
  return std::min<int64_t>((now - std::min(heard_at, whole_at_)) / timing_.unit, UINT16_MAX);
}

// What is read just after a pause has lain in the socket.
uint64_t Detector::deaf_after(const Peer& peer) const {
  const bool is_expected = peer.expected_in_round + 1 >= round_;
  const bool may_be_opening = !peer.heard_at && timing_.path_setup > Duration(0);
  if (!is_expected || may_be_opening || peer.expected_since >= clock_.resumed_at() ||
      peer.heard_at >= clock_.resumed_at() + timing_.probe)
    return 0;
  return std::max<uint64_t>(peer.serial, 1);
}

// Only the time since this process's own last pause counts. Before, there may have been nothing to
// hear.
void Detector::note_deafness(Peer& peer, uint64_t deaf_after, Time now) const {
  const Duration age = clock_.real_now() - Time(deaf_after & kTimeMask);
  const Time hearing_at = std::max({peer.hearing_at, now - age, clock_.resumed_at()});
  if (deaf_after == 0 || now - hearing_at < timing_.indirect) return peer.back_deaf_at.reset();
  peer.hearing_at = hearing_at;
  peer.back_deaf_at = peer.back_deaf_at.value_or(now);
}

void Detector::handle_proxy_heartbeat(const ProxyHeartbeat& proxy, Time now) {
  const auto found = peers_.find(proxy.starved);
  if (found == peers_.end() || proxy.seen_at <= found->second.seen_at) return;
  found->second.seen_at = proxy.seen_at;
  // It cannot say that it hears while it has no core. But a proxy that has just resumed with it
  // knows nothing.
  if (found->second.heard_at <= now - timing_.silence) found->second.returned_at = now;
  if (now - found->second.returned_at >= timing_.proxy) found->second.hearing_at = now;
  found->second.heard_at = now;
  found->second.back_deaf_at.reset();
  found->second.queued = Duration(0);
}

Detector::Silence Detector::excuse(JobRank peer, Time until, Contact contact, Time now) {
  Peer& state = peers_[peer];
  if (until > state.heard_at) {
    state.heard_at = until;
    state.queued = Duration(0);
  }
  state.hearing_at = std::max(state.hearing_at, until);
  state.answered_at = std::max(state.answered_at, until);
  return state.silence(now, contact == Contact::kProbes);
}

void Detector::probe_beside(JobRank peer, JobRank neighbour) {
  peers_[neighbour].answers_for = peer;
  send_heartbeat(neighbour, {}, true);
}

const Detector::Peer& Detector::peek(JobRank peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? stranger_ : found->second;
}

void Detector::probe_if_due(JobRank peer, Time now) {
  Time& probed_at = peers_[peer].probed_at;
  if (now - probed_at < timing_.early_heartbeat) return;
  probed_at = now;
  send_heartbeat(peer, {}, true);
}

Detector::Silence Detector::expect(JobRank peer, CommId comm, Contact contact, Time now) {
  Peer& state = peers_[peer];
  if (state.expected_in_round != round_) {
    const Time since = contact == Contact::kDeputy ? now - timing_.overdue : now;
    if (state.expected_in_round != round_ - 1) state.expected_since = since;
    expected_.push_back(peer);
    state.expected_in_round = round_;
    state.contact = contact;
  }
  const bool probed = contact == Contact::kProbes;
  if (probed && std::exchange(state.probed_in_round, round_) < round_ - 1) {
    // Probes start only when something has been amiss for a while.
    state.answered_at = std::max(state.answered_at, now - timing_.overdue);
  }
  state.contact = std::max(state.contact, contact);
  state.comms.push_back(comm);
  return state.silence(now, probed);
}

void Detector::finish_round(Time now, Time next_round_at, OwnNode node) {
  whole_at_ = node.whole_at;
  const bool node_is_well =
      node.knows_no_failure && clock_.to_real(now) - node.pulses_at < timing_.proxy;
  for (const JobRank peer : expected_) {
    Peer& state = peers_[peer];
    const bool probed = state.contact == Contact::kProbes;
    const bool overdue = state.silence(now, probed).since_sent() >= timing_.overdue;
    // A round comes early when any peer is overdue, but the other peers keep their usual pace.
    const bool due =
        now - state.sent_at >= (overdue ? timing_.quick_probe : timing_.early_heartbeat) ||
        next_round_at - state.sent_at > timing_.heartbeat + timing_.poll;
    std::vector<CommId> comms = std::exchange(state.comms, {});
    if (due && (overdue || state.contact != Contact::kSharedMemory)) {
      const bool one_sided = probed || now - state.watched_back_at >= timing_.overdue;
      const bool hears = state.heard_at > now - timing_.indirect;
      send_heartbeat(peer, std::move(comms), overdue || one_sided, node_is_well && hears);
      state.sent_at = now;
    }
  }
  last_expected_.swap(expected_);
  expected_.clear();
  ++round_;
}

// More communicators than fit into a heartbeat take turns.
void Detector::send_heartbeat(JobRank to, std::vector<CommId> comms, bool wants_reply,
                              bool all_is_well) {
  Peer& peer = peers_[to];
  const bool silent = peer.heard_at <= clock_.now() - timing_.indirect;
  const size_t most = silent ? kCommsNamedToSilentPeer : Heartbeat::kMaxComms;
  if (comms.size() > most) {
    std::ranges::rotate(comms, comms.begin() + peer.comms_named % comms.size());
    comms.resize(most);
    peer.comms_named += most;
  }
  sink_.send(to, encode(Heartbeat{wants_reply, next_serial(), std::move(comms), false, all_is_well,
                                  echo_for(to), long_queues_.news(clock_.real_now()),
                                  impaired_units(peer), deaf_after(peer)}));
}

}  // namespace lc::protocol::recovery
