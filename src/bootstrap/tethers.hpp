#pragma once

// How the host of a rejoin tells whether a launcher that stays away has ended.
//
// A *tether* is an idle connection that a launcher makes whenever it comes to the rendezvous, and
// that both ends keep afterwards. While a newcomer asks for that launcher's place, the host writes
// a byte to it now and then. The kernel of a frozen launcher acknowledges those. That of a killed
// one closes the connection, and a new machine at its address resets it. Unlike a port, a
// connection cannot pass to another process, and only a holder of the key can have made it.
//
// Either end also says on it when and how the job is over, so that nobody waits for ranks that a
// loss has left stopped. Until a founder has made one, the connection of its founding serves for
// that.

#include <map>

#include "bootstrap/link.hpp"

namespace lc::bootstrap {

// They must never take descriptors without which the job cannot run.
bool has_room_for_tethers(const Join& host);

// Whether a job can never be whole again, and why. The later overrules the earlier.
enum class JobEnd : uint8_t { kNone, kFinish, kLoss };

void announce_end(const Link& tether, JobEnd end);
// What has come since the last call.
JobEnd take_end(const Link& tether);
// By the other end's kernel, in good order.
bool was_closed(const Link& tether);

// What has become of a launcher. The later, the more reason to wait for it.
enum class Fate {
  kEnded,
  kSilent,      // Its kernel does not answer: the machine is off, or cut off.
  kMayBeAlive,  // Its kernel answers, or there is no tether to ask by.
};

// The host's ends.
class Tethers {
 public:
  // Takes the place of that launcher's earlier one.
  void add(const Tether& whose, Link link);
  void add_founder(uint32_t member, Link link) { founders_.emplace(member, std::move(link)); }
  JobEnd end_brought();
  void forget_end();
  void announce_end_to_all(JobEnd job_end) const;
  bool has(uint32_t member, uint64_t launcher) const { return ends_.contains({member, launcher}); }
  // Closes those of launchers that are in none of these.
  void keep_only(std::span<const Lineup> lineups);
  // Writes to the tether if that is due. It is silent once it has gone unanswered for
  // `longest_silence`, of the times `listened` in all calls. TCP repeats a probe ever more rarely,
  // so one that was sent after `since` must have gone unanswered too.
  Fate probe(uint32_t member, uint64_t launcher, Duration period, Duration listened,
             Duration longest_silence, Time since);

 private:
  struct End {
    Link link;
    uint64_t number = 0;
    Time probed_at{0};
    Time sent_at{0};  // Of the first such probe.
    Duration silence{0};
    std::optional<Fate> fate;  // Once the connection is over.
  };

  std::map<std::pair<uint32_t, uint64_t>, End> ends_;  // By member and launcher.
  std::map<uint32_t, Link> founders_;
  JobEnd end_brought_ = JobEnd::kNone;
};

}  // namespace lc::bootstrap
