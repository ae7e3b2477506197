#include "launch/mpi_variables.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <regex>

#include "base/environment.hpp"
#include "bootstrap/rejoin_host.hpp"
#include "launch/command_text.hpp"
#include "launch/own_files.hpp"

namespace lc::launch {
namespace {

constexpr const char* kFolderVariables[] = {"OMPI_MCA_btl_vader_backing_directory",
                                            "OMPI_MCA_osc_sm_backing_directory",
                                            "OMPI_MCA_osc_rdma_backing_directory",
                                            "OMPI_MCA_shmem_mmap_backing_file_base_dir",
                                            "OMPI_MCA_orte_tmpdir_base",
                                            "LATECOMER_INTERNAL_FOLDER"};

// With its parents.
void make_private_folder(const std::filesystem::path& folder) {
  std::filesystem::path so_far;
  for (const auto& part : folder) ::mkdir((so_far /= part).c_str(), S_IRWXU);
}

// An MPI that finds no launcher of its own kind runs each process as a job of one rank. Open MPI 5,
// and MPICH if built for PMIx, do so when PMIx_Init cannot reach a server. Given a namespace and no
// rank, that call fails with another error, which they take as fatal. A launcher below us sets
// both. See journal/bugs/open-mpi-5-ranks-run-alone.md.
Variables variables_against_running_alone() {
  return {
      {"PMIX_NAMESPACE", "start-this-program-with-mpirun"},
      // MPICH speaks PMI-1 too, and must not take the namespace for an offer of PMIx.
      {"MPIR_CVAR_PMI_VERSION", "1"},
      // Open MPI 4 opens this only if it is about to run alone, and then shows the name.
      {"OMPI_MCA_ess_singleton_server", "file:/dev/null/start-this-program-with-mpirun"},
  };
}

// A pattern that ends before the value: as in sh, in a table of Python's or Perl's, or in a call.
std::string assignment_to(std::string_view name) {
  return fmt::format(R"((?:{0}:?=|["']{0}["'](?:[\]}}] ?=(?!=)| ?:)|)"
                     R"((?:setdefault|putenv|setenv)[( ]["']?{0}(?:["'],| )))",
                     name);
}

}  // namespace

// Open MPI 4's programs must choose its client for Flux, but its mpirun crashes if it does. That
// overrules a file's choice, and then goes by priority. Some settings would overrule our file too.
Variables variables_that_choose_flux(std::span<const std::string> command) {
  constexpr const char* kFile = "OMPI_MCA_mca_base_envar_file_prefix";
  constexpr const char* kPriority = "OMPI_MCA_pmix_flux_priority";
  const std::string file = own_file("latecomer-openmpi.conf");
  const std::string text = text_of_command(command);
  const std::regex setting(assignment_to("OMPI_MCA_(?:pmix|mca_base_envar_file_prefix)") + "|" +
                           assignment_to("OMPI_MCA_mca_(?:base_)?param_files") + R"( ?["']?none)");
  const bool script_may_overrule = std::regex_search(text, setting) &&
                                   !std::regex_search(text, std::regex("mpirun|mpiexec|orterun"));
  if (script_may_overrule || environment_value(kFile).value_or(file) != file ||
      ::getenv("OMPI_MCA_pmix") != nullptr ||  // NOLINT(concurrency-mt-unsafe): even if empty.
      environment_value("OMPI_MCA_mca_param_files") == "none" ||
      environment_value("OMPI_MCA_mca_base_param_files") == "none") {
    return {{kPriority, "101"}};
  }
  return {{kPriority, "1"}, {kFile, file}};
}

MpiFolders::MpiFolders() {
  const char* usual = ::access("/dev/shm", W_OK) == 0 ? "/dev/shm" : "/tmp";
  std::map<std::filesystem::path, uint64_t> ids;
  for (const char* variable : kFolderVariables) {
    const auto parent = std::filesystem::absolute(environment_value(variable).value_or(usual));
    const uint64_t id = ids.try_emplace(parent, bootstrap::random_id()).first->second;
    tops_[variable] = parent / fmt::format("latecomer-{:016x}", id);
  }
}

std::vector<std::filesystem::path> MpiFolders::tops() const {
  std::vector<std::filesystem::path> tops;
  tops.reserve(tops_.size());
  for (const auto& [variable, top] : tops_) tops.push_back(top);
  return tops;
}

void MpiFolders::make(uint32_t first_node, uint32_t nodes) const {
  for (uint32_t node = first_node; node < first_node + nodes; ++node) {
    for (const auto& [variable, folder] : variables(node)) make_private_folder(folder);
  }
}

Variables MpiFolders::variables(uint32_t node) const {
  Variables variables;
  for (const auto& [variable, top] : tops_) variables[variable] = top / std::to_string(node);
  return variables;
}

Variables mpi_variables(const RankPlacement& placement, uint64_t job, uint32_t job_ranks,
                        int pmi_fd, bool oversubscribed) {
  static const std::string library = own_file("liblatecomer-pmi.so");
  Variables variables = {
      {"PMI_FD", std::to_string(pmi_fd)},
      {"PMI_RANK", std::to_string(placement.rank)},
      {"PMI_SIZE", std::to_string(job_ranks)},
      // Open MPI 4 speaks PMI-1 only to the Flux resource manager, through a library of Flux's
      // choosing: see pmi_library.cpp. Ids from 32768 up leave its peers unreachable.
      {"FLUX_JOB_ID", "1"},
      {"FLUX_PMI_LIBRARY_PATH", library},
      // By this PSM and libfabric tell jobs apart. Open MPI would make it from that id.
      {"OMPI_MCA_orte_precondition_transports", fmt::format("{0:016x}-{0:016x}", job)},
  };
  if (job_ranks > 1) variables.merge(variables_against_running_alone());
  constexpr const char* kYield = "OMPI_MCA_mpi_yield_when_idle";
  if (oversubscribed && !environment_value(kYield)) variables.emplace(kYield, "1");
  return variables;
}

}  // namespace lc::launch
