#include "protocol/detection/ingress_monitor.hpp"

namespace lc::protocol::recovery {

namespace {

// Raises both to the later one. A store that loses a race is made up for in the next round.
void share(Time& own, std::atomic<Time>& shared) {
  const Time theirs = shared.load(std::memory_order_relaxed);
  if (own > theirs) shared.store(own, std::memory_order_relaxed);
  own = std::max(own, theirs);
}

}  // namespace

void IngressMonitor::pool(const Membership& member) {
  RecoveryBoard::Link& link = member.board().link();
  share(data_at_, link.data_at);
  share(sent_at_, link.sent_at);
}

// Early enough to reach the node's other ranks before they suspect anybody.
void IngressMonitor::judge() {
  if (data_at_ - sent_at_ >= timing_.silence * 3 / 5) queued_at_ = data_at_;
}

}  // namespace lc::protocol::recovery
