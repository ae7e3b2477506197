#pragma once

// Keeps apart the worlds that one rank goes through in turn.
//
// A rank's script may run several programs. One of them may die before its lc_init, and a restart
// begins at the top or skips ahead, so the next lc_init of one rank need not belong with that of
// another. Each lc_init is therefore a *stage*, a rejoin is the stage of the world that failed, and
// ranks meet only at the same stage.
//
// A stage's name is LATECOMER_STAGE, or else the program and its arguments. Two processes of a rank
// with one name could be taken for each other, so under our launcher the second is refused, even if
// nothing has failed. For that, the names are in a file that all processes of the rank inherit.
// Where ranks are restarted, the file also numbers the worlds that were made under each name.
//
// MPI and PyTorch pair processes whatever their commands are. So unless it is declared, their stage
// has no name, and only the first program of a rank's script may have it. A script with a second
// is thus refused on every run. An earlier program is known by having loaded the library, or by the
// launcher's sight of its command. See journal/bugs/nameless-stages-mix.md for what neither shows.

#include <sys/stat.h>

#include "bootstrap/rejoin_request.hpp"
#include "bootstrap/roster.hpp"

namespace lc::bootstrap {

inline constexpr const char* kStagesFdVariable = "LATECOMER_INTERNAL_STAGES_FD";
// A descriptor whose owner the kernel kills together with the rank: see launch/reaper.hpp.
inline constexpr const char* kFuseFdVariable = "LATECOMER_INTERNAL_FUSE_FD";
// An empty file in memory, which a restartable process holds from its first stage on.
inline constexpr const char* kProgramMark = "latecomer-program";

// A rank's. Make no copy of it: to close one would end this process's locks on the file.
int stages_fd();
// Returns `fd`, unless that is no longer the file.
int stages_fd(int fd);
bool has_stages_file();
// For the launcher, each time that it starts a rank.
Fd create_stages_file();
// Whether an lc_init has succeeded with that file.
bool has_joined_a_stage(const Fd& file);
// Whether one has met the others, in whatever way.
bool has_made_a_world(const Fd& file);
// Whether a call has failed for want of other ranks, and they have not all met since.
bool has_met_a_loss(const Fd& file);
// The standard input of the program that last called lc_init, or zeros.
struct stat input_of_latest_stage(const Fd& file);
// Those below the rank, which may yet fail before they have loaded the library.
void note_sightings(const Fd& file, std::span<const pid_t> processes);
// By its name in /proc. As a subshell is.
bool is_a_mere_fork(const std::string& process);
// The rank has ended. What it has left running can begin no stage.
void end_stages(const Fd& file);

// For each lc_init. A process whose lc_init has failed is still at that stage when it calls again.
Stage begin_stage(const lc_config& config, const Settings& settings);
// Whether another has ended on this rank before the caller. `commands` are those of all ranks.
bool has_had_a_program(std::span<const uint64_t> commands);
// Throws RanksMissing, on all ranks alike, if there is none.
Stage common_stage(const Roster& roster);
void note_world_made();
// For has_met_a_loss: a rank that goes on without the others may well exit with 0.
void note_loss(bool is_lost) noexcept;
// For an lc_init that has succeeded under --max-restarts.
void note_stage_joined(Stage stage);

}  // namespace lc::bootstrap
