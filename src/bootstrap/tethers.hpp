#pragma once

// How the host of a rejoin tells a launcher that is frozen from one that is gone.
//
// A *tether* is an idle connection that a launcher makes whenever it comes to the rendezvous, and
// that both ends keep afterwards. While a newcomer asks for that launcher's place, the host writes
// a byte to it now and then. The kernel of a frozen launcher acknowledges those. That of a killed
// one resets the connection, and so does a new machine at its address. Unlike a port, a connection
// cannot pass to another process, and only a holder of the key can have made it.

#include <map>

#include "bootstrap/link.hpp"

namespace lc::bootstrap {

// They must never take descriptors without which the job cannot run.
bool has_room_for_tethers(const Join& host);

// The host's ends.
class Tethers {
 public:
  // Takes the place of that launcher's earlier one.
  void add(const Tether& whose, Link link);
  // Of the member's launchers, all but this one are waited for no longer.
  void keep_only(uint32_t member, uint64_t launcher);
  // Writes to the tether if that is due. Returns for how long it has gone unanswered, of the times
  // `listened` in all calls: for ever if there is none.
  Duration probe(uint32_t member, uint64_t launcher, Duration period, Duration listened);

 private:
  struct End {
    Link link;
    Time probed_at{0};
    Duration silence{0};
  };

  std::map<std::pair<uint32_t, uint64_t>, End> ends_;  // By member and launcher.
};

}  // namespace lc::bootstrap
