#pragma once

// Tells a dead link from a dead peer, by probing a silent peer through other nodes. An answer
// *vouches* for the peer: it shows that the peer ran after the probe was sent, and that news of a
// recovery could pass between the two. The latter holds only within one communicator, so each has
// its own IndirectProbes.

#include <map>

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/message.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class IndirectProbes {
 public:
  // Sends one probe, if it is time. The relays take turns, because asking all of them at once would
  // fill a paused peer's buffer.
  void probe(const Membership& member, Rank peer, const Timing& timing, DatagramSink& sink,
             Time now);
  void handle_answer(Rank peer, Time sent_at, Time now);
  // How long nobody has vouched for the peer, counting from the first call at most.
  Duration unvouched(Rank peer, Time now);

 private:
  struct Peer {
    Time vouched_at;
    Time probe_due_at;
    uint32_t turn = 0;
  };

  std::optional<Time> began_at_;
  std::map<Rank, Peer> peers_;  // Those that have been probed.
};

// Sends on a probe that has not come home yet.
void pass_on(IndirectProbe indirect, JobRank from, DatagramSink& sink);

}  // namespace lc::protocol::recovery
