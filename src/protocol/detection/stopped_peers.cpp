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
  if (now - state.asked_at >= timing_.probe / 2) {
    state.asked_at = now;
    if (!is_local(peer)) {
      ask_neighbours(peer, state, silence, now);
    } else if (around_.is_stopped(peer)) {
      note_stop(state, now);
    }
  }
  return contains(peer, now) ? std::optional(state.stopped_at) : std::nullopt;
}

bool StoppedPeers::contains(JobRank peer, Time now) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now - found->second.stopped_at < timing_.silence;
}

bool StoppedPeers::stays_stopped(JobRank peer, Time now) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return false;
  const Peer& state = found->second;
  return now - state.stopped_at < timing_.indirect &&
         state.stopped_at - state.stopped_since >= timing_.longest_unread;
}

void StoppedPeers::note_stop(Peer& state, Time at) const {
  if (at - state.stopped_at >= timing_.indirect) state.stopped_since = at;
  state.stopped_at = std::max(state.stopped_at, at);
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

bool StoppedPeers::is_local(JobRank process) const {
  const std::span<const uint32_t> node_of = around_.node_of;
  return process < node_of.size() && node_of[process] == node_of[around_.self];
}

// The one that answered last is enough, until it falls silent too.
void StoppedPeers::ask_neighbours(JobRank peer, Peer& state, Duration silence, Time now) {
  const Bytes query = encode(StopQuery{peer, now});
  if (state.informant) sink_.send(*state.informant, query);
  if (std::min(silence, now - state.stopped_at) < timing_.indirect) return;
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
