#include "protocol/detection/ingress_monitor.hpp"

namespace lc::protocol::recovery {

namespace {

// Far more than a node's heartbeats and probes come to between two readings.
constexpr uint64_t kBusyBytes = 4 * kKiB;

}  // namespace

void IngressMonitor::note_heartbeat(Time sent_at, Time now) {
  sent_at_ = std::max(sent_at_, sent_at);
  if (received_bytes_ && now - sent_at >= timing_.queue_shows_after &&
      now - read_at_ >= timing_.probe)
    read_interface(now);
}

// The engine does not see other programs' bytes, nor its own while they lie behind a lost packet.
void IngressMonitor::read_interface(Time now) {
  const uint64_t bytes = received_bytes_();
  if (now - read_at_ < timing_.indirect && bytes >= bytes_then_ + kBusyBytes) note_data(now);
  read_at_ = now;
  bytes_then_ = bytes;
}

void IngressMonitor::pool(const Membership& member) {
  RecoveryBoard::Link& link = member.board().link();
  share(data_at_, link.data_at);
  share(sent_at_, link.sent_at);
}

void IngressMonitor::judge() {
  if (data_at_ - sent_at_ >= timing_.queue_shows_after) queued_at_ = data_at_;
}

}  // namespace lc::protocol::recovery
