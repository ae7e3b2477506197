#pragma once

#include <filesystem>

#include "launch/rank_environment.hpp"

namespace lc::launch {

// What makes MPICH, and Open MPI 4, turn to the PMI server at `pmi_fd`. Harmless to other programs.
// `scratch` must exist by the time that MPI_Init needs it, with a folder named after each node.
Variables mpi_variables(const RankPlacement& placement, uint32_t job_ranks, int pmi_fd,
                        const std::filesystem::path& scratch, bool oversubscribed);

}  // namespace lc::launch
