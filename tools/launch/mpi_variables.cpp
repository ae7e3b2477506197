#include "launch/mpi_variables.hpp"

#include "base/environment.hpp"

namespace lc::launch {
namespace {

// Relative to this program, as built or as installed.
std::filesystem::path find_pmi_library() {
  std::error_code ignored;
  const auto folder = std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path();
  const auto installed = folder / LATECOMER_BIN_TO_LIB / "liblatecomer-pmi.so";
  return std::filesystem::exists(installed, ignored) ? installed
                                                     : folder / "../lib" / installed.filename();
}

}  // namespace

Variables mpi_variables(const RankPlacement& placement, uint32_t job_ranks, int pmi_fd,
                        const std::filesystem::path& scratch, bool oversubscribed) {
  // Nodes that share a machine would otherwise give their shared memory the same names.
  const std::string folder = scratch / std::to_string(placement.node);
  Variables variables = {{"OMPI_MCA_btl_vader_backing_directory", folder},
                         {"OMPI_MCA_orte_tmpdir_base", folder}};
  if (oversubscribed) variables.emplace("OMPI_MCA_mpi_yield_when_idle", "1");
  // So far these were advice, and the user's own values stand.
  std::erase_if(variables,
                [](const auto& entry) { return environment_value(entry.first.c_str()); });

  static const std::string library = find_pmi_library();
  variables.insert({
      {"PMI_FD", std::to_string(pmi_fd)},
      {"PMI_RANK", std::to_string(placement.rank)},
      {"PMI_SIZE", std::to_string(job_ranks)},
      // Open MPI 4 speaks PMI-1 only to the Flux resource manager, through a library of Flux's
      // choosing: see pmi_library.cpp. Ids from 32768 up leave its peers unreachable.
      {"FLUX_JOB_ID", "1"},
      {"FLUX_PMI_LIBRARY_PATH", library},
  });
  return variables;
}

}  // namespace lc::launch
