#include "bootstrap/lone_rank.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <vector>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/variables.hpp"

namespace lc::bootstrap {
namespace {

// As NAME=VALUE, one that says that the job is larger, and has come from outside none of `signs`.
std::optional<std::string> variable_against(std::initializer_list<const char*> signs) {
  const auto number = [](const char* variable) {
    return parse_number<uint32_t>(environment_value(variable).value_or("")).value_or(0);
  };
  std::vector<const char*> variables;
  for (const char* variable : kSizeVariables) {
    if (number(variable) > 1) variables.push_back(variable);
  }
  // These launchers need not state a size.
  if (number("PMIX_RANK") > 0) variables.push_back("PMIX_RANK");
  if (environment_value("PMI_PORT") && std::ranges::count(signs, std::string_view("PMI_PORT")) == 0)
    variables.push_back("PMI_PORT");
  for (const char* variable : variables) {
    if (std::ranges::none_of(signs, [&](auto* sign) { return comes_from_outside(variable, sign); }))
      return fmt::format("{}={}", variable, environment_value(variable).value_or(""));
  }
  return std::nullopt;
}

bool is_nearest_without_a_size(const char* sign) {
  const auto is_as_near = [&](const char* other) {
    return std::string_view(other) != sign && environment_value(other) &&
           !comes_from_outside(other, sign);
  };
  return environment_value(sign) && std::ranges::none_of(kSizeVariables, is_as_near) &&
         !is_as_near("PMIX_NAMESPACE") && !is_as_near("PMI_PORT");
}

void require_no_cleared_environment() {
  rlimit locks{};
  ::getrlimit(RLIMIT_LOCKS, &locks);
  if (locks.rlim_cur >> kMarkBits != top_of_mark(/*is_alone=*/false)) return;
  const auto is_set = [](const char* variable) { return environment_value(variable).has_value(); };
  if (std::ranges::any_of(kSizeVariables, is_set)) return;
  throw Error(LC_ERR_STARTUP,
              "the mark of `latecomer run` says that this process is not alone, but its variables "
              "are gone: a program that is run in between must pass the environment on. To run "
              "each process alone, start it with `latecomer run -n 1`");
}

}  // namespace

void require_alone(const std::string& sign) {
  require_no_cleared_environment();
  const std::optional<std::string> variable = variable_against({sign.c_str()});
  if (!variable) return;
  throw Error(
      LC_ERR_STARTUP,
      fmt::format("{} says that this process is not alone, but other variables say that "
                  "its job has one rank. Unset those that are left over, such as RANK and "
                  "WORLD_SIZE. To run each process alone, start it with `latecomer run -n 1`",
                  *variable));
}

MpisLauncher::MpisLauncher()
    : variable_(variable_against({"PMIX_NAMESPACE", "PMI_FD", "PMI_SIZE", "PMI_PORT"})),
      offers_pmi_port_(is_nearest_without_a_size("PMI_PORT")) {
  if (is_nearest_without_a_size("PMIX_NAMESPACE"))
    pmix_namespace_ = environment_value("PMIX_NAMESPACE");
}

std::optional<std::string> MpisLauncher::objection(bool mpi_speaks_pmi) const {
  const bool has_lost_pmix =
      pmix_namespace_ && pmix_namespace_ != environment_value("PMIX_NAMESPACE");
#ifdef LATECOMER_HAVE_PMIX
  try {
    // The first to fail has the others killed, and PMIx's server hangs if one is just connecting.
    if (pmix_namespace_ && !has_lost_pmix && visit_pmix(read_settings()).size > 1)
      return "PMIx says that this process is not alone";
  } catch (const Error& error) {
    return fmt::format("this process may not be alone ({})", error.what());
  }
#endif
  if (variable_) return *variable_ + " says that this process is not alone";
  if ((offers_pmi_port_ && !mpi_speaks_pmi) || has_lost_pmix)
    return "this process has a launcher that may have started others";
  return std::nullopt;
}

void require_no_leftover_size() {
  require_no_cleared_environment();
  // One that the program has set for itself was not left over.
  if (environment_value("WORLD_SIZE") != "1" || variable_at_start(::getpid(), "WORLD_SIZE") != "1")
    return;
  require_alone(environment_value("TORCHELASTIC_RUN_ID") ? "TORCHELASTIC_RUN_ID" : "WORLD_SIZE");
}

}  // namespace lc::bootstrap
