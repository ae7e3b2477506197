#pragma once

#include <filesystem>

#include "launch/rank_environment.hpp"

namespace lc::launch {

// Open MPI names the files behind its shared memory by the host and by a job id that is always
// 1 here, and opens them even if they exist. So each node of each job gets private folders for
// them: inside those that the user has chosen, or else in memory if possible. Their names are
// unguessable, so that nobody can have put anything there. PyTorch's store gets one too.
class MpiFolders {
 public:
  MpiFolders();

  // Those that hold all the others. None exists until `make` is called.
  std::vector<std::filesystem::path> tops() const;
  void make(uint32_t first_node, uint32_t nodes) const;
  Variables variables(uint32_t node) const;

 private:
  std::map<std::string, std::filesystem::path> tops_;  // By variable.
};

// What makes MPICH, and Open MPI 4, turn to the PMI server at `pmi_fd`, and an MPI that cannot do
// so fail. Harmless to other programs. `job` is random, and the same on every machine.
Variables mpi_variables(const RankPlacement& placement, uint64_t job, uint32_t job_ranks,
                        int pmi_fd, bool oversubscribed);
// The rest of those, which depend on what the ranks run.
Variables variables_that_choose_flux(std::span<const std::string> command);

}  // namespace lc::launch
