#include <fmt/format.h>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/variables.hpp"

namespace lc::bootstrap {
namespace {

// Where launchers state the size of a job, the most specific first.
constexpr const char* kSizeVariables[] = {"WORLD_SIZE",           "PMI_SIZE",
                                          "OMPI_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE",
                                          "SLURM_STEP_NUM_TASKS", "SLURM_NTASKS"};

bool is_set(const char* name) { return environment_value(name).has_value(); }

Place read_place(const char* rank_variable, const char* size_variable) {
  const uint32_t size = number_variable(size_variable, 1, kMaxRanks);
  return {number_variable(rank_variable, 0, size - 1), size};
}

std::unique_ptr<Exchange> through_launcher(const Settings& settings) {
  Place place = read_place("RANK", "WORLD_SIZE");
  place.route_ip = parse_ip(environment_value(kRouteVariable).value_or("")).value_or(0);
  return open_tree_exchange(place, {.parent = Link(socket_variable(kLauncherFdVariable))},
                            settings);
}

std::unique_ptr<Exchange> through_rendezvous(Place place, const Settings& settings) {
  Rendezvous rendezvous{
      .address = {*environment_value("MASTER_ADDR")}, .member = place.rank, .members = place.size};
  if (place.size > 1) {
    // torchrun keeps its own store at MASTER_PORT.
    const uint16_t shift = environment_value("TORCHELASTIC_USE_AGENT_STORE") == "True" ? 1 : 0;
    rendezvous.address.port = number_variable("MASTER_PORT", 1, UINT16_MAX - shift) + shift;
  }
  JoinResult joined = form_tree(rendezvous, settings);
  place.route_ip = joined.welcome.route_ip;
  return open_tree_exchange(place, std::move(joined.tree), settings);
}

// Otherwise a launcher that we cannot talk to would quietly yield many copies of rank 0 of 1.
void require_job_of_one() {
  for (const char* name : kSizeVariables) {
    const auto size = environment_value(name);
    if (size == "1") return;
    if (!size) continue;
    throw Error(LC_ERR_STARTUP,
                fmt::format("{}={} says that this process is not alone, but nothing says how to "
                            "reach the others: use `latecomer run`, mpirun, srun --mpi=pmix or "
                            "--mpi=pmi2, or set RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT. To "
                            "run alone, set WORLD_SIZE=1",
                            name, *size));
  }
  if (is_set("RANK")) number_variable("RANK", 0, 0);
}

}  // namespace

std::unique_ptr<Exchange> find_exchange(const lc_config& config, const Settings& settings) {
  if (config.allgather != nullptr) return open_caller_exchange(config);
  if (is_set(kLauncherFdVariable)) return through_launcher(settings);
  // These are set on purpose, whereas a batch system may offer PMI to whatever it starts.
  if (is_set("MASTER_ADDR") && is_set("RANK")) {
    return through_rendezvous(read_place("RANK", "WORLD_SIZE"), settings);
  }
#ifdef LATECOMER_HAVE_PMIX
  // An inherited descriptor can only come from the nearest launcher, so it goes first.
  if (is_set("PMIX_RANK") && !is_set("PMI_FD")) return open_pmix_exchange(settings);
#endif
  if (is_set("PMI_FD") || is_set("PMI_PORT")) return open_pmi_exchange(settings);
  if (is_set("MASTER_ADDR") && is_set("SLURM_STEP_NUM_TASKS")) {
    return through_rendezvous(read_place("SLURM_PROCID", "SLURM_STEP_NUM_TASKS"), settings);
  }
  require_job_of_one();
  return open_tree_exchange({}, {}, settings);
}

}  // namespace lc::bootstrap
