#include <fmt/format.h>

#include <algorithm>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/lone_rank.hpp"
#include "bootstrap/variables.hpp"

namespace lc::bootstrap {
namespace {

bool is_set(const char* name) { return environment_value(name).has_value(); }

Place read_place(const char* rank_variable, const char* size_variable) {
  const uint32_t size = number_variable(size_variable, 1, kMaxRanks);
  return {number_variable(rank_variable, 0, size - 1), size};
}

std::unique_ptr<Exchange> through_launcher(const Settings& settings) {
  Place place = read_place("RANK", "WORLD_SIZE");
  place.route_ip = parse_ip(environment_value(kRouteVariable).value_or("")).value_or(0);
  return open_tree_exchange(place, {.parent = Link(launcher_socket(kLauncherFdVariable))},
                            settings);
}

std::unique_ptr<Exchange> through_rendezvous(Place place, const Settings& settings) {
  Rendezvous rendezvous{
      .address = {*environment_value("MASTER_ADDR")}, .member = place.rank, .members = place.size};
  if (place.size > 1) {
    // torchrun keeps its own store at MASTER_PORT.
    const uint16_t shift = environment_value("TORCHELASTIC_USE_AGENT_STORE") == "True" ? 1 : 0;
    rendezvous.address.port = number_variable("MASTER_PORT", 1, UINT16_MAX - shift) + shift;
    rendezvous.name = founders_job_name(settings, place.size);
    place.is_public = true;
  }
  JoinResult joined = form_tree(rendezvous, settings);
  place.route_ip = joined.welcome.route_ip;
  return open_tree_exchange(place, std::move(joined.tree), settings);
}

// Otherwise a launcher that we cannot talk to would quietly yield many copies of rank 0 of 1.
void require_job_of_one() {
  const auto* stated = std::ranges::find_if(kSizeVariables, is_set);
  const char* name = stated != std::end(kSizeVariables) ? *stated : "SLURM_NTASKS";
  if (const std::string size = environment_value(name).value_or("1"); size != "1") {
#ifndef LATECOMER_HAVE_PMIX
    if (is_set("PMIX_RANK")) {
      throw Error(LC_ERR_STARTUP,
                  "this job was started through PMIx, and Latecomer was built without PMIx's "
                  "headers. Build it again with them, give lc_config an allgather, or use "
                  "`latecomer run` or srun --mpi=pmi2");
    }
#endif
    throw Error(LC_ERR_STARTUP,
                fmt::format("{}={} says that this process is not alone, but nothing says how to "
                            "reach the others: use `latecomer run`, mpirun, srun --mpi=pmix or "
                            "--mpi=pmi2, or set RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT. To "
                            "run alone, use `latecomer run -n 1`",
                            name, size));
  }
  if (is_set("RANK")) number_variable("RANK", 0, 0);
}

struct Found {
  std::unique_ptr<Exchange> exchange;
  const char* sign = "";  // As `require_alone` wants it.
};

Found find_launcher(const Settings& settings) {
  if (is_set(kLauncherFdVariable)) return {through_launcher(settings), kLauncherFdVariable};
  // These are set on purpose, whereas a batch system may offer PMI to whatever it starts.
  if (is_set("MASTER_ADDR") && is_set("RANK")) {
    return {through_rendezvous(read_place("RANK", "WORLD_SIZE"), settings), "TORCHELASTIC_RUN_ID"};
  }
#ifdef LATECOMER_HAVE_PMIX
  if (is_set("PMIX_RANK") && !has_pmi_descriptor() &&
      !comes_from_outside("PMIX_NAMESPACE", "PMI_PORT")) {
    return {open_pmix_exchange(settings), "PMIX_NAMESPACE"};
  }
#endif
  if (has_pmi_descriptor()) return {open_pmi_exchange(settings), "PMI_FD"};
  if (is_set("PMI_PORT")) return {open_pmi_exchange(settings), "PMI_PORT"};
  if (is_set("MASTER_ADDR") && is_set("SLURM_STEP_NUM_TASKS")) {
    return {through_rendezvous(read_place("SLURM_PROCID", "SLURM_STEP_NUM_TASKS"), settings)};
  }
  return {};
}

}  // namespace

std::unique_ptr<Exchange> find_exchange(const lc_config& config, const Settings& settings) {
  if (config.allgather != nullptr) return open_caller_exchange(config);
  auto [exchange, sign] = find_launcher(settings);
  if (exchange) {
    if (exchange->place().size == 1) require_alone(sign);
    return std::move(exchange);
  }
  require_job_of_one();
  // No launcher sets WORLD_SIZE without RANK. That is the user's own word, if it was given later.
  require_alone(is_set("RANK") ? "" : "WORLD_SIZE");
  return open_tree_exchange({}, {}, settings);
}

}  // namespace lc::bootstrap
