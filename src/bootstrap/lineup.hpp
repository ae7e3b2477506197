#pragma once

// Which of the launchers that have come to a rejoin may go on together.
//
// A job's *lineup* says which launcher stands for each member. A replacement changes it, and the
// machine that was replaced may be alive after all, behind a cut. So a new lineup must keep more
// than half of the ranks under the launchers that they had; of exactly half, those with rank 0.
// Any two successors of one lineup then share a launcher, whose ranks are in one world at a time.
// A try can succeed for some launchers and fail for others, so each remembers the lineup of its
// latest success and those of all its tries since, and the rule must hold for every one of them.
// This is dynamic voting, as by Yeger Lotem, Keidar and Dolev (1997). Shrinking follows the same
// rule, so that a shrunk communicator and a rejoined one always share a launcher too.
//
// Launchers that remember no lineup found a new job, unless one of them knows that it is a
// replacement: from its command line, or because a job has given it its numbers.
//
// The next job may have the address, the secret and the command of this one, and by mistake its
// name too. So only a launcher that says it is a replacement takes a place. Until the job's first
// world, a founder that may have missed its Admission gets one as well.

#include "bootstrap/messages.hpp"

namespace lc::bootstrap {

constexpr bool is_majority(uint64_t ranks, uint64_t job_ranks, bool with_rank_zero) {
  return 2 * ranks > job_ranks || (2 * ranks == job_ranks && with_rank_zero);
}

// Whether the launcher has been told its ranks' numbers, and so belongs to a job.
inline bool is_numbered(const Presence& launcher) { return launcher.job != 0; }
inline bool is_ready(const Presence& launcher) {
  return launcher.waiting.size() == launcher.join.ranks;
}

// One that is numbered, but none of whose ranks are waiting, only keeps its place from others.
inline bool has_come(const Presence* launcher) {
  return launcher != nullptr && (!is_numbered(*launcher) || !launcher->waiting.empty());
}

struct Selection {
  enum class Step {
    kWait,
    kNumber,  // Those that are chosen but not numbered may start their ranks.
    kTry,     // Every rank is waiting.
  };

  Step step = Step::kWait;
  std::vector<const Presence*> chosen;  // By member. Null if nobody has come for it.
  std::vector<std::pair<const Presence*, std::string>> refused;  // For good, and why.
  uint64_t job = 0;                                              // Zero if it is a new one.
  Commands commands;                                             // These two are...
  JobName name;                                                  // ...the job's.
  Grants grants{};                                               // All that its launchers know of.
  bool has_had_a_world = false;
  bool lacks_majority = false;
};

uint64_t launcher_in(const Lineup& lineup, uint32_t member);

// Null if there is none.
const Grant* grant_of(const Grants& grants, uint32_t member);
bool is_ousted(const Grants& grants, uint32_t member, uint64_t launcher);
void merge_grants(Grants& known, const Grants& heard);

// What a launcher is told that has lost its place.
std::string replaced_text(uint32_t member);

// Why the launcher is of another job, if it is. Otherwise it may still be refused.
std::optional<std::string> job_mismatch(const Presence& launcher, const Selection& selection);

// The first of `launchers` is the host. Others that claim a member's place are passed over: a
// second machine may be needed yet, and one of another job is none of our business.
Selection select_launchers(std::span<const Presence* const> launchers);

// Higher than that of any try with another lineup in which one of them has been, since that may
// have succeeded for a launcher that is being replaced.
uint64_t generation_of_try(std::span<const Presence* const> chosen);
// Gives the launcher a lineup for each generation up to the try's, which is how hosts learn of
// that.
void remember_try(Presence& launcher, const Admission& admission);

Commands commands_of(std::span<const Presence* const> chosen);

// Of launchers that are all numbered.
Lineup lineup_of(std::span<const Presence* const> chosen);

}  // namespace lc::bootstrap
