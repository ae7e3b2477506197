#pragma once

// Whether a process may be a job by itself.
//
// A larger job confirms its size by meeting: ranks that have it wrong find a place empty or taken
// twice. A job of one meets nobody, so one variable that was left in the environment would turn
// every rank of another launcher's job into a job of its own, with its own input for every sum.
// So no launcher may say that the job is larger, unless it has only started the launcher that says
// "one", as in `srun -n 4 latecomer run -n 1`.

#include <cstdint>
#include <optional>
#include <string>

namespace lc::bootstrap {

// Where launchers state the size of a job, the most specific first.
inline constexpr const char* kSizeVariables[] = {"WORLD_SIZE", "PMI_SIZE", "OMPI_COMM_WORLD_SIZE",
                                                 "MV2_COMM_WORLD_SIZE", "SLURM_STEP_NUM_TASKS"};

// `latecomer run` marks its ranks by their limit on file locks, which outlasts their environment.
// The bits above the lowest kMarkBits say whether the job has other ranks.
inline constexpr int kMarkBits = 60;
constexpr uint64_t top_of_mark(bool is_alone) { return is_alone ? 4 : 5; }

// `sign` is a variable that the launcher which says "one" sets for its ranks, or empty if there is
// no such launcher. Throws LC_ERR_STARTUP.
void require_alone(const std::string& sign);

// The same for a process that MPI calls alone, which does not tell which launcher it has heard.
// Made before MPI starts, since Open MPI replaces the variables of a launcher that it does not
// know.
class MpisLauncher {
 public:
  MpisLauncher();

  // After MPI has started. Words for why the process may not be alone.
  std::optional<std::string> objection(bool mpi_speaks_pmi) const;

 private:
  std::optional<std::string> variable_;
  // Of a nearest launcher that states no size.
  std::optional<std::string> pmix_namespace_;
  bool offers_pmi_port_;
};

// For a caller that brings its own allgather, for one rank. It may mean that, as over
// MPI_COMM_SELF, so it is refused only if it may have read the size from a leftover, as PyTorch
// does, or from an environment that was cleared, as MPI does.
void require_no_leftover_size();

}  // namespace lc::bootstrap
