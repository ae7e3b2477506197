// Whether the Supervisor's process takes part in the shrink of a failed communicator, and what it
// says of communicators that it is not in.

#include "protocol/supervisor.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr size_t kEarlyGossipKept = 64;

}  // namespace

void Supervisor::withdraw(CommId comm) {
  withdrawals_.add(comm);
  for (auto at = watched_.upper_bound(comm); at != watched_.end() && withdrawals_.covers(at->first);
       at = watched_.erase(at)) {
    recoveries_due_at_.erase(at->first);
  }
}

bool Supervisor::begin_overtime(CommId comm, Time real_now) {
  const Time now = set_time(real_now);
  const auto found = watched_.find(comm);
  if (!withdrawals_.revoke(comm)) return false;
  if (found != watched_.end()) recover(found->second).begin_overtime(now);
  return true;
}

bool Supervisor::is_in_overtime(CommId comm) const {
  const auto found = watched_.find(comm);
  return found != watched_.end() && found->second.recovery && found->second.recovery->in_overtime();
}

std::optional<Verdict> Supervisor::verdict(CommId comm) const {
  std::optional<RecoveryState> known = archive_.find(comm);
  if (!known || !known->decided) return std::nullopt;
  return std::move(known->proposal);
}

bool Supervisor::tell_if_over(JobRank to, CommId comm) {
  if (archive_.tell(to, comm)) return true;
  if (watched_.contains(comm)) return false;
  const bool withdrawn = withdrawals_.covers(comm);
  if (!withdrawn) {
    unknown_.insert(comm);
  } else if (withdrawals_.tell(comm, clock_.now())) {
    courier_.send(to, comm, encode(Withdrawal{comm, withdrawals_.is_tacit(comm)}));
  }
  return withdrawn;
}

void Supervisor::keep_early(JobRank from, const StateGossip& gossip) {
  for (auto& [sender, kept] : early_gossip_) {
    if (kept.comm != gossip.comm) continue;
    kept.state.merge(gossip.state);
    return;
  }
  if (early_gossip_.size() == kEarlyGossipKept) early_gossip_.pop_front();
  early_gossip_.emplace_back(from, gossip);
}

void Supervisor::replay_early_gossip() {
  for (auto at = early_gossip_.begin(); at != early_gossip_.end();) {
    const bool joined = watched_.contains(at->second.comm);
    if (joined) handle(at->first, at->second);
    at = joined ? early_gossip_.erase(at) : std::next(at);
  }
}

}  // namespace lc::protocol::recovery
