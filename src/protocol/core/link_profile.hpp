#pragma once

#include <algorithm>

#include "base/types.hpp"

namespace lc::protocol {

// What has been measured of a link at its best. Every choice that depends on the kind of network
// is a rule on these figures. Each is zero until it is known.
struct LinkProfile {
  Duration round_trip{0};  // With no queue on the way.
  double bytes_per_ns = 0;
  // Of the latest payloads, those that have waited for the node to read them.
  float waited_share = 0;
  Duration send_time{0};  // Of the sender's core, for a short message on a socket.

  // How many of those can be sent until the first has been read. Zero if that is not known.
  uint64_t sends_in_hop() const {
    return send_time > Duration::zero() ? ceil_div(round_trip.count(), 2 * send_time.count()) : 0;
  }
  bool knows_rate() const { return bytes_per_ns > 0; }
  uint64_t bytes_in(Duration time) const { return bytes_per_ns * time.count(); }
  Duration time_for(uint64_t bytes) const {
    constexpr Duration kLongest = std::chrono::seconds(10);
    if (!knows_rate()) return Duration::zero();
    return Duration(static_cast<int64_t>(std::min<double>(bytes / bytes_per_ns, kLongest.count())));
  }
  bool slower_than(double gbit_per_s) const {
    return knows_rate() && 8 * bytes_per_ns < gbit_per_s;
  }
  // On a link that is the limit, a fifth of the payloads wait to be read at most. If more do, the
  // rate is only that of the node's cores, and the link may be much faster. A tunnel is slow
  // either way, since its bytes cost those cores.
  bool surely_slower_than(double gbit_per_s) const {
    constexpr float kMostWaitedShare = 0.3F;
    const bool may_be_faster = waited_share > kMostWaitedShare && !runs_in_software();
    return slower_than(gbit_per_s / (may_be_faster ? 2.5 : 1));
  }
  // Whether packets spend their time in software rather than in switches, as in a tunnel. Every
  // message is then expensive, and needs a core of the node. The kernel's TCP through a switch
  // takes a fifth of this.
  bool runs_in_software() const { return round_trip >= std::chrono::microseconds(250); }
};

}  // namespace lc::protocol
