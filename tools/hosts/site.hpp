#pragma once

// What ranks on other hosts inherit from the head, as if they were its children.

#include "hosts/messages.hpp"

namespace lc::hosts {

// This process's, with a name and a secret for the job unless it has them. Of its other variables,
// the Site has those that say nothing about this machine or login, or the kStepVariables if srun
// `passes_variables` itself.
Site site_of_job(bool passes_variables);

// Throws if the folder cannot be entered.
void adopt(const Site& site);

}  // namespace lc::hosts
