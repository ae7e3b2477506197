// How the TCP transport carries Lane::kQuick: see datagram_copies.hpp.

#include "net/tcp_transport_class.hpp"

namespace lc::net {
namespace {

constexpr uint32_t kMostPollsOfDatagramsAlone = 16;

}  // namespace

// Only beside a connection that is in good order. Otherwise the path is in doubt, and frames must
// wait in the channel, where that is noticed.
bool TcpTransport::send_as_datagram(JobRank to, ByteView head) {
  static const bool off = getenv("NOQ");
  if (off) return false;
  const Channel* control = find({to, Lane::kControl});
  return control != nullptr && control->connected() && !control->relayed() &&
         !control->sends_short_packets() && !lost_.contains(to) &&
         express_.send_and_keep_copy(monotonic_now(), to, head);
}

void TcpTransport::send_copies(Time now) {
  express_.copies().end_period(
      now, [this](JobRank to, ByteView head) { send(to, Lane::kControl, head, {}); });
}

// During an exchange the next event is most likely a datagram, and asking first which socket is
// ready would cost a second call. So would looking for more before this one is answered.
bool TcpTransport::receive_awaited_datagrams(Receiver& receiver) {
  static const int mode = getenv("QM") ? atoi(getenv("QM")) : 1;
  const bool came = mode && express_.copies().poll_timeout() != kNever &&
                    polls_of_datagrams_alone_ < kMostPollsOfDatagramsAlone &&
                    express_.receive(receiver, *this, mode);
  polls_of_datagrams_alone_ = came ? polls_of_datagrams_alone_ + 1 : 0;
  return came;
}

}  // namespace lc::net
