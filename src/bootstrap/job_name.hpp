#pragma once

// What tells a job from others that have its address and its secret.
//
// Nothing in two machines' commands says whether they are of one job, so somebody must name it: the
// user, by LATECOMER_JOB, or whatever has started all its members. A name has all such parts that
// are present. Slurm's are there only for a member whose allocation or step has room for the whole
// job, because a job may be put together from smaller ones. So those are compared where both have
// them, and cannot simply go into the rendezvous's key.

#include <optional>
#include <string>
#include <tuple>

#include "base/settings.hpp"

namespace lc::bootstrap {

// A part that is absent is zero.
struct JobName {
  uint64_t given = 0;       // A hash of LATECOMER_JOB and torchrun's id.
  uint64_t allocation = 0;  // SLURM_JOB_ID
  uint64_t step = 0;        // A hash of the step within that.

  auto fields() { return std::tie(given, allocation, step); }
};

// As one of the job's `members`, launchers or ranks, knows it. It may have no part at all.
JobName find_job_name(const Settings& settings, uint32_t members);
// These two throw LC_ERR_STARTUP unless the name tells a job from the next one.
JobName founders_job_name(const Settings& settings, uint32_t members);
// It has no step, since a replacement is started by a step of its own.
JobName replacements_job_name(const Settings& settings);

// Says which part shows that `visitor` is of another job, if any does.
std::optional<std::string> name_mismatch(const JobName& visitor, const JobName& job);
// A replacement may come from any allocation, unless the job has no other name than Slurm's.
std::optional<std::string> replacements_name_mismatch(const JobName& visitor, const JobName& job);

// Whether one torchrun has started all the ranks of this process's job, and so on one machine.
bool has_one_torchrun();

}  // namespace lc::bootstrap
