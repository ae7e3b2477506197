#pragma once

// Forming the job's world again, with restarted processes in the places of dead ones.
//
// It is start-up once more: every rank makes a new Process, with its own key, sockets and shared
// memory, so nothing that was sent or written before can reach the new world. A fault during
// start-up ends the try, and all ranks meet for another. The old Process is left as it is, so a
// rank that waits in vain can still shrink.

#include "runtime/communicator.hpp"

namespace lc::runtime {

// As `join_job`, under a launcher that restarts ranks: this process may be such a rank.
std::unique_ptr<Communicator> join_restartable_job(const lc_config& config);

// A `time_limit` of zero is the start-up timeout.
std::unique_ptr<Communicator> rejoin(Communicator& failed, Duration time_limit);

// Throws LC_ERR_NO_QUORUM if a rejoined world might be going on beside `survivors` of `process`.
void require_no_rival(Process& process, Time failed_at, std::span<const JobRank> survivors);

// Tells the launcher of a loss in that process's world, unless a rejoin has replaced the world.
void note_loss_in(Process& process) noexcept;

}  // namespace lc::runtime
