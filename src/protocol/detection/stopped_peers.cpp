#include "protocol/detection/stopped_peers.hpp"

namespace lc::protocol::recovery {

namespace {

// Most silences are a busy core's, and waking a whole node would add to it. At this rate, 150
// processes are asked before the peer is suspected.
constexpr size_t kAskedAtOnce = 16;

}  // namespace

std::optional<Time> StoppedPeers::check(JobRank peer, Duration silence, Time now) {
  if (!around_.wait || (silence < timing_.overdue && !contains(peer, now))) return std::nullopt;
  Peer& state = peers_[peer];
  if (now - state.asked_at >= timing_.quick_probe) {
    state.asked_at = now;
    if (!is_local(peer)) {
      ask_neighbours(peer, state, silence, now);
      if (may_be_suspended(peer, now) && (silence >= timing_.indirect || is_suspended(peer, now)))
        note_stop(state, probe_kernel(around_.node_of[peer], now));
    } else if (around_.is_stopped(peer)) {
      note_stop(state, now);
    }
  }
  return contains(peer, now) ? std::optional(state.stopped.latest) : std::nullopt;
}

bool StoppedPeers::contains(JobRank peer, Time now) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now - found->second.stopped.latest < timing_.silence;
}

bool StoppedPeers::stays_stopped(JobRank peer, Time now) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return false;
  const Spell& stopped = found->second.stopped;
  return now - stopped.latest < timing_.indirect && stopped.length() >= timing_.longest_unread;
}

void StoppedPeers::handle_query(JobRank from, const StopQuery& query, Time now) {
  if (!query.is_answer) {
    if (is_local(query.subject) && around_.is_stopped(query.subject))
      sink_.send(from, encode(StopQuery{query.subject, query.asked_at, true}));
    return;
  }
  const auto found = peers_.find(query.subject);
  if (found == peers_.end() || query.asked_at > now) return;
  note_stop(found->second, query.asked_at);
  found->second.informant = from;
}

// After a shorter pause, a node that is still silent has been so for longer than this process.
void StoppedPeers::handle_own_pause(Duration length, Time now) {
  if (!around_.wait || !around_.probe_kernel || length < timing_.shortest_silence) return;
  resumed_at_ = now;
  resumed_nodes_.clear();
}

// What is read just after a pause has lain in the socket.
void StoppedPeers::heard(JobRank from, Time now) {
  if (from >= around_.node_of.size() || now - resumed_at_ < timing_.overdue) return;
  const uint32_t node = around_.node_of[from];
  if (may_be_suspended(from, now)) resumed_nodes_.insert(node);
  if (probed_.erase(node) > 0) around_.end_probes(node);
}

bool StoppedPeers::is_suspended(JobRank peer, Time now) const {
  if (!may_be_suspended(peer, now)) return false;
  const auto found = probed_.find(around_.node_of[peer]);
  return found != probed_.end() && now - found->second.answered_at < timing_.give_up;
}

bool StoppedPeers::may_be_suspended(JobRank peer, Time now) const {
  return now - resumed_at_ < timing_.uneven_resume &&
         !resumed_nodes_.contains(around_.node_of[peer]);
}

// Returns when it last answered.
Time StoppedPeers::probe_kernel(uint32_t node, Time now) {
  Probed& state = probed_[node];
  // Until then the node may have run without being `heard`, and spoken on the probes' connections.
  const Time heard_from = resumed_at_ + timing_.overdue;
  if (state.polled_at < heard_from && now >= heard_from) around_.end_probes(node);
  if (now - state.polled_at >= timing_.quick_probe) {
    state.polled_at = now;
    state.answered_at = around_.probe_kernel(node, now).value_or(state.answered_at);
  }
  return state.answered_at;
}

bool StoppedPeers::is_local(JobRank process) const {
  const std::span<const uint32_t> node_of = around_.node_of;
  return process < node_of.size() && node_of[process] == node_of[around_.self];
}

// The one that answered last is enough, until it falls silent too.
void StoppedPeers::ask_neighbours(JobRank peer, Peer& state, Duration silence, Time now) {
  const Bytes query = encode(StopQuery{peer, now});
  if (state.informant) sink_.send(*state.informant, query);
  if (std::min(silence, now - state.stopped.latest) < timing_.indirect) return;
  if (state.neighbours.empty()) {
    std::vector<JobRank> neighbours;
    for (JobRank other = 0; other < around_.node_of.size(); ++other) {
      if (other != peer && around_.node_of[other] == around_.node_of[peer])
        neighbours.push_back(other);
    }
    state.neighbours = std::move(neighbours);
  }
  for (size_t i = 0; i < std::min(kAskedAtOnce, state.neighbours.size()); ++i)
    sink_.send(state.neighbours[state.turn++ % state.neighbours.size()], query);
}

}  // namespace lc::protocol::recovery
