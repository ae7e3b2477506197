#pragma once

// The rendezvous at which the launchers of a running job meet again.
//
// It has the address of the first one, and ends in the same tree. But it must wait for ranks that
// are paused or being restarted, over a network that may be down, so nobody's loss fails it.
// Instead, each member calls until it is answered and then repeats its Presence, which says which
// of its ranks are waiting. The host answers with the Attendance. Either end takes a long silence
// for a hang-up. Only when every rank is waiting does the host send an Admission and a Welcome, and
// what follows is a *try*: it has a time limit, and if it fails everyone comes back here.
//
// A launcher that has just been started does not know its ranks' numbers. It comes once for those,
// starts its ranks, and comes again like the others. A replacement's ranks may write to the old
// ones' files, so to number it is to *grant* it the place: no earlier launcher gets that back.
//
// Ranks may hear of a failure late, or compute for long before they ask. So in a job that takes
// replacements, their launcher looks in by itself, and a place is given away only once it has been
// vacant for a while. Its machine may then still be alive, with the only copy of some state, so the
// place is *held* until a rank of the job is about to give up. The exceptions are a launcher that
// has ended (tethers.hpp), and a silent machine that a verdict has blamed, if all other ranks have
// their state (stock.hpp). With spares, several silent ones may go at once, and so may a sick one
// (strikes.hpp). All this only picks among lineups that keep the job in one piece: see lineup.hpp.

#include <set>

#include "base/error.hpp"
#include "bootstrap/rendezvous.hpp"
#include "bootstrap/strikes.hpp"
#include "bootstrap/tethers.hpp"

namespace lc::bootstrap {

// How far a member's latest call of the host has got.
enum class Reach : uint8_t { kSilent, kKernelAnswers, kMet };

// The ranks on whose behalf a launcher comes.
class WaitingRanks {
 public:
  virtual ~WaitingRanks() = default;
  // Those that are waiting now, ascending; or nothing, if the launcher should leave. Called often.
  virtual std::optional<std::vector<JobRank>> poll() = 0;
  virtual void inform(const Attendance& attendance) = 0;
  // Called often. The host also knows the members whose own machines have not come, ascending.
  virtual void note(Reach /*host*/, const std::vector<uint32_t>& /*vacant*/) {}
  // Whether one of them will soon give up.
  virtual bool in_a_hurry() const { return false; }
  // The ranks that their verdicts have blamed, ascending.
  virtual std::vector<JobRank> blamed() const { return {}; }
  virtual Stock stock() const { return {}; }

  // Updates what `own` says of these ranks. Returns false if the launcher should leave.
  bool poll_into(Presence& own);
};

// The job will never admit this launcher.
class Refused : public Error {
 public:
  explicit Refused(const std::string& reason) : Error(LC_ERR_STARTUP, reason) {}
};

// How often a launcher that waits at the rendezvous looks at its own ranks.
inline constexpr Duration kRejoinPollPeriod = std::chrono::milliseconds(10);

// Between two Presences of a member. The host's work for all of them stays the same at any size.
constexpr Duration presence_period(uint32_t members) {
  return std::chrono::milliseconds(100 + 2 * members);
}

constexpr Duration longest_silence(uint32_t members, const Settings& settings) {
  return settings.timeout + 2 * presence_period(members);
}

// Between two calls of a launcher whose ranks are not waiting.
constexpr Duration look_in_period(uint32_t members) {
  return std::chrono::milliseconds(300) + presence_period(members);
}

// Allows for a lost packet, which TCP sends again after a second.
constexpr Duration shortest_vacancy(uint32_t members) {
  return look_in_period(members) + std::chrono::milliseconds(1200);
}

// What the host knows of places whose machines have not come.
struct Vacancies {
  // By member: for how long we have heard a newcomer for the place, and not the machine that has
  // it.
  std::vector<Duration> lasted;
  std::set<uint32_t> granted;  // The members for which we have numbered a newcomer.
  Time claimed_until{0};       // Until then some newcomer may still be waiting for one.
  Tethers tethers;
  Strikes strikes;
  // What the founders were told, by their names of then, since they may have missed it.
  Admission founding;
  std::map<uint64_t, Welcome> founders;
};

enum class Role : uint8_t {
  kFounder,
  kStandIn,      // For a founder that may yet come. It gets no place after the job's first world.
  kReplacement,  // It founds no job.
};

// One launcher's standing in its job, and its visits to the rendezvous.
class RejoinRendezvous {
 public:
  // For a job whose machines can be replaced. Waits for this launcher's numbers, and throws
  // LC_ERR_STARTUP if they do not come within the start-up timeout. Until then it calls `note`
  // often.
  RejoinRendezvous(Rendezvous rendezvous, Settings settings, Role role,
                   std::span<const std::string> command, std::function<void(Reach)> note);
  // For one that `form_tree` has started, and that goes on with the same launchers or not at all.
  // They meet again under a key from their first meeting, which keeps out all others.
  RejoinRendezvous(Rendezvous rendezvous, Settings settings, Welcome first, KeptPort port);

  const Welcome& first_welcome() const { return first_; }
  // Random, and the same for all its launchers.
  uint64_t job() const { return own_.job; }
  uint64_t predecessors() const { return predecessors_; }
  uint32_t members() const { return rendezvous_.members; }
  uint32_t own_ranks() const { return rendezvous_.ranks; }

  // Waits until all ranks of the job are waiting, and returns the tree for a try. Returns nothing
  // if `ranks` leave first. Throws Refused, or another Error if the try has failed already.
  std::optional<JoinResult> meet(WaitingRanks& ranks, Duration time_limit);
  // The latest try has given the ranks all that they need, so they may form a world. Returns its
  // generation.
  uint64_t note_success();

  // When `keep_place` is due, if no rank asks before.
  Time next_look_in() const;
  // If the rendezvous is open, stays there until it closes, or `nobody` leaves. The host keeps
  // it open while a newcomer waits, since its ranks' tries may be too short to see a vacancy out.
  void keep_place(WaitingRanks& nobody);
  // Tells the other launchers, by way of the host, if the job is over for good. Returns the worst
  // that we or any of them have said.
  JobEnd share_end(JobEnd own);
  // This launcher will never rejoin, so nobody should wait for it.
  void leave_place() { tethers_.clear(); }

 private:
  struct Answer {
    Admission admission;
    JoinResult joined;
  };

  // Whether the host has ended with so many of the ranks that nobody can replace it.
  bool has_lost_the_majority() const;
  void set_numbers(uint64_t job, Welcome welcome);
  std::optional<Answer> attend(WaitingRanks& ranks, Duration time_limit);
  std::optional<Answer> visit_host(WaitingRanks& ranks, Duration time_limit);
  net::Endpoint address() const;
  Link call_host(WaitingRanks& ranks, Duration time_limit);
  Link call(WaitingRanks& ranks, Duration time_limit);
  std::optional<Answer> await_answer(Link& host, WaitingRanks& ranks);
  void report_end_of_call(const Link& host, WaitingRanks& ranks) const;
  Attendance attendance_without_host(const std::string& obstacle) const;

  Rendezvous rendezvous_;
  Settings settings_;
  net::Endpoint first_address_;
  Reach reach_ = Reach::kSilent;
  KeptPort port_;
  Vacancies vacancies_;
  Time closed_at_{0};
  net::JobKey key_;
  Welcome first_;
  Presence own_;
  std::vector<Link> tethers_;  // The latest that the host has confirmed, and any since.
  uint64_t predecessors_ = 0;
  uint64_t tethers_made_ = 0;
  bool host_keeps_tethers_ = false;
  JobEnd shared_end_ = JobEnd::kNone;
  uint64_t generation_tried_ = 0;
};

}  // namespace lc::bootstrap
