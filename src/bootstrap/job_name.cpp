#include "bootstrap/job_name.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "base/environment.hpp"
#include "base/error.hpp"

namespace lc::bootstrap {
namespace {

std::string text_of(const char* variable) { return environment_value(variable).value_or(""); }

uint64_t number_of(const char* variable) {
  return parse_number<uint64_t>(text_of(variable)).value_or(0);
}

// Zero only if both are empty.
uint64_t hash_of(const std::string& first, const std::string& second) {
  if (first.empty() && second.empty()) return 0;
  const std::string both = first + '\0' + second;
  return checksum_of(std::as_bytes(std::span(both))) | 1;
}

uint64_t given_name(const Settings& settings) {
  const std::string run = text_of("TORCHELASTIC_RUN_ID");
  return hash_of(settings.job, run == "none" ? "" : run);
}

}  // namespace

JobName find_job_name(const Settings& settings, uint32_t members) {
  // Under `srun torchrun`, a task is one torchrun with all its ranks.
  const uint64_t torchruns = number_of("GROUP_WORLD_SIZE");
  const uint64_t tasks = torchruns > 1 ? torchruns : members;
  // Every allocation has a step 0.
  const bool step_has_room =
      environment_value("SLURM_JOB_ID") && environment_value("SLURM_STEP_ID") &&
      std::max(number_of("SLURM_STEP_NUM_TASKS"), number_of("SLURM_STEP_NUM_NODES")) >= tasks;
  JobName name{.given = given_name(settings)};
  if (step_has_room || number_of("SLURM_JOB_NUM_NODES") >= tasks) {
    name.allocation = number_of("SLURM_JOB_ID");
  }
  // A job that is requeued keeps its id, and may count its steps afresh.
  if (step_has_room) name.step = hash_of(text_of("SLURM_STEP_ID"), text_of("SLURM_RESTART_COUNT"));
  return name;
}

JobName founders_job_name(const Settings& settings, uint32_t members) {
  const JobName name = find_job_name(settings, members);
  // Such a torchrun holds MASTER_PORT until all its ranks have ended, so no other job has it.
  const bool started_together = has_one_torchrun() && number_of("WORLD_SIZE") == members;
  if (name.given != 0 || name.step != 0 || started_together) return name;
  throw Error(
      LC_ERR_STARTUP,
      "this job needs a name, or it could mix with another at the same address. Use a new "
      "one for each job, the same on all its machines, as in `export LATECOMER_JOB=melt-1`");
}

JobName replacements_job_name(const Settings& settings) {
  const JobName name{.given = given_name(settings), .allocation = number_of("SLURM_JOB_ID")};
  if (name.given != 0 || name.allocation != 0) return name;
  throw Error(LC_ERR_STARTUP,
              "a replacement must name its job: set LATECOMER_JOB as on the other machines or, if "
              "they have none, SLURM_JOB_ID");
}

std::optional<std::string> name_mismatch(const JobName& visitor, const JobName& job) {
  if (visitor.given != job.given) return "LATECOMER_JOB, or torchrun's --rdzv-id, differs";
  const auto differ = [&](uint64_t JobName::*part) {
    return visitor.*part != 0 && job.*part != 0 && visitor.*part != job.*part;
  };
  if (!differ(&JobName::allocation) && !differ(&JobName::step)) return std::nullopt;
  return "Slurm's step or allocation differs; if they are one job, set LATECOMER_JOB and unset "
         "SLURM_JOB_ID and SLURM_STEP_ID";
}

std::optional<std::string> replacements_name_mismatch(const JobName& visitor, const JobName& job) {
  if (job.given != 0) return name_mismatch({.given = visitor.given}, job);
  if (visitor.given == 0 && visitor.allocation == job.allocation) return std::nullopt;
  return fmt::format("its replacements need SLURM_JOB_ID={} and no LATECOMER_JOB", job.allocation);
}

bool has_one_torchrun() {
  return environment_value("TORCHELASTIC_RUN_ID") && environment_value("WORLD_SIZE") &&
         text_of("LOCAL_WORLD_SIZE") == text_of("WORLD_SIZE");
}

}  // namespace lc::bootstrap
