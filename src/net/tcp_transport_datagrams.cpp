// How the TCP transport carries Lane::kQuick: see datagram_copies.hpp.

#include "net/tcp_transport_class.hpp"

namespace lc::net {

namespace {
// Beyond this, a frame takes the connection to acknowledge the peer's, or those would pile up.
constexpr uint64_t kMostUntoldBytes = 8 * kKiB;
// To seal and open a longer datagram costs more than TCP does.
constexpr size_t kMostDatagramBytes = 4 * kKiB;
}  // namespace

// Only beside a connection that is in good order. Otherwise the path is in doubt, and frames must
// wait in the channel, where that is noticed.
bool TcpTransport::send_as_datagram(JobRank to, ByteView head) {
  const Channel* control = find({to, Lane::kControl});
  return control != nullptr && control->connected() && !control->relayed() &&
         !control->sends_short_packets() && !lost_.contains(to) &&
         control->untold_bytes() < kMostUntoldBytes &&
         (ExpressLane::fits_packet(head) ||
          (head.size() <= kMostDatagramBytes &&
           ExpressLane::fits_packet(head, control->packet_bytes()))) &&
         express_.send_and_keep_copy(monotonic_now(), to, rail_for(control->id()), head);
}

void TcpTransport::send_copies(Time now) {
  express_.copies().end_period(
      now, [this](JobRank to, ByteView head) { send(to, Lane::kControl, head, {}); });
}

}  // namespace lc::net
