#pragma once

// Keeps apart the worlds that one rank goes through in turn.
//
// Under --max-restarts, an lc_init may meet ranks that are rejoining, and must then stand for the
// same lc_init that they once called. But a script may run several programs, a program may call
// lc_init twice, and a restart begins at the top. So each lc_init is a *stage*, and a rejoin is the
// stage of the world that failed. Ranks are at the same stage if either holds:
//
// - They have called lc_init equally often since the launcher last started them. Their commands may
//   differ, as when a restarted script adds an option. But if all ranks of a world ran one program,
//   only that program can rejoin it.
// - They all run one command, which was in no earlier stage. So a script may skip what is finished.
//
// What a rank has been through is in a file that all its processes inherit.

#include <sys/stat.h>

#include "bootstrap/rejoin_request.hpp"
#include "bootstrap/roster.hpp"

namespace lc::bootstrap {

inline constexpr const char* kStagesFdVariable = "LATECOMER_INTERNAL_STAGES_FD";
// An empty file in memory, which a process holds from its first stage on.
inline constexpr const char* kProgramMark = "latecomer-program";

// For the launcher, each time that it starts a rank.
Fd create_stages_file();
// Whether an lc_init has succeeded with that file.
bool has_joined_a_stage(const Fd& file);
// The standard input of the program that last called lc_init, or zeros.
struct stat input_of_latest_stage(const Fd& file);
// The rank has ended. What it has left running can begin no stage.
void end_stages(const Fd& file);

class StagesDiffer : public RanksMissing {
 public:
  using RanksMissing::RanksMissing;
};

// Throws StagesDiffer, on all ranks alike, if there is none.
Stage common_stage(const Roster& roster);

// An lc_init calls the first of these, and one of the others once it knows the ranks' stages.
Stage begin_stage();
void note_stage_joined(const Roster& roster);
// From now on the count says nothing: the script may go on, or may try again.
void note_stages_differed();

}  // namespace lc::bootstrap
