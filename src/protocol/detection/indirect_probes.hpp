#pragma once

// Tells a dead link from a dead peer by probing the peer through other nodes, like SWIM's indirect
// ping. An answer *vouches* for the peer: it shows that the peer ran after the probe was sent, and
// that recovery messages could pass between the two. The relay must be in the same communicator for
// that, so each communicator has its own IndirectProbes.

#include <map>

#include "protocol/recovery/courier.hpp"
#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

class IndirectProbes {
 public:
  // Sends one probe, if it is time. The relays take turns, because asking all of them at once would
  // fill a paused peer's buffer.
  void probe(const Membership& member, Rank peer, const Timing& timing, Courier& courier, Time now);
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

}  // namespace lc::protocol::recovery
