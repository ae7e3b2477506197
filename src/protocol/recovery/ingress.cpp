#include "protocol/recovery/ingress.hpp"

namespace lc::protocol::recovery {

namespace {

// Raises both to the later one. A store that loses a race is made up for in the next round.
void share(Time& own, std::atomic<Time>& shared) {
  const Time theirs = shared.load(std::memory_order_relaxed);
  if (own > theirs) shared.store(own, std::memory_order_relaxed);
  own = std::max(own, theirs);
}

}  // namespace

void Ingress::pool(const Membership& member) {
  Board::Link& link = member.board().link();
  share(data_at_, link.data_at);
  share(heard_at_, link.heard_at);
}

void Ingress::judge() {
  if (data_at_ - heard_at_ >= timing_.silence / 2) queued_at_ = data_at_;
}

// Once the queue has passed, every partner gets time for a few heartbeats.
Duration Ingress::allowance(Time at) const {
  return std::max(queued_at_ - at - timing_.silence / 2, Duration(0));
}

}  // namespace lc::protocol::recovery
