#pragma once

// What the host of a rejoin can tell from its launchers' latest words.

#include "bootstrap/lineup.hpp"

namespace lc::bootstrap {

// Whether the job's state is about to be given up. That is not for a newcomer to say.
bool is_in_a_hurry(const Selection& selection);

// By the verdicts of launchers that have been in the world of that generation, or in a later one.
RankBits blamed_ranks(const Selection& selection, uint64_t generation);

// What the job has lost, if nobody else comes.
struct Losses {
  Stock left;             // Its `ranks_without_state` leave out the launchers that have not come.
  uint32_t machines = 0;  // On which some rank has no state.
  uint32_t nodes = 0;     // At most.
};
Losses losses_in(std::span<const Presence* const> chosen);

// Programs survive the loss of one machine, or of one rank if there is no other machine.
bool is_one_bearable_loss(std::span<const Presence* const> chosen);

// All but the obstacle and the hold.
Attendance take_attendance(const Selection& selection, uint64_t generation);

}  // namespace lc::bootstrap
