#include "mpi/newer_calls.hpp"

#include <fmt/format.h>

#include "mpi/communicator.hpp"

namespace lc::mpi {

void* find_newer(const char* name) {
  void* standard = real_definition(fmt::format("PMPI_{}", name).c_str());
  return standard ? standard : real_definition(fmt::format("PMPIX_{}", name).c_str());
}

int raise_lack_of(const char* name) {
  const std::string text = fmt::format("this MPI has no MPI_{}; use a newer one", name);
  int has_world = 0;
  PMPI_Initialized(&has_world);
  if (has_world) return raise_on(MPI_COMM_WORLD, text);
  fmt::print(stderr, "latecomer: {}\n", text);
  return MPI_ERR_UNSUPPORTED_OPERATION;
}

}  // namespace lc::mpi
