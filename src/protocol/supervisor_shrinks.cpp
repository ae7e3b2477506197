// Whether the Supervisor's process takes part in the shrink of a failed communicator.

#include "protocol/supervisor.hpp"

namespace lc::protocol::recovery {

void Supervisor::withdraw(CommId comm) {
  withdrawals_.add(comm, clock_.now());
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

}  // namespace lc::protocol::recovery
