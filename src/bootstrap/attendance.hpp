#pragma once

// What the host of a rejoin can tell from its launchers' latest words.

#include "bootstrap/lineup.hpp"

namespace lc::bootstrap {

// Whether the job's state is about to be given up. That is not for a newcomer to say.
bool is_in_a_hurry(const Selection& selection);

// By the verdicts of launchers that have been in the world of that generation, or in a later one.
RankBits blamed_ranks(const Selection& selection, uint64_t generation);

// Whether one of those verdicts names all ranks of that member.
bool blames_all_of(const Selection& selection, const Join& member, uint64_t generation);

// What the job has lost, if nobody else comes.
struct Losses {
  Stock left;             // Its `ranks_without_state` leave out the launchers that have not come.
  uint32_t machines = 0;  // On which some rank has no state.
  uint32_t nodes = 0;     // At most.
};
Losses losses_in(std::span<const Presence* const> chosen);

// Whether all state is left that is known, and no more than so many machines have lost theirs. In a
// job on one machine, that many ranks. Programs survive the loss of one.
bool can_do_without(std::span<const Presence* const> chosen, uint32_t machines);

// All but the obstacle and the hold.
Attendance take_attendance(const Selection& selection, uint64_t generation);

}  // namespace lc::bootstrap
