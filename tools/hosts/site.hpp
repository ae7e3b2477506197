#pragma once

// What ranks on other hosts inherit from the head, as if they were its children.

#include "hosts/messages.hpp"

namespace lc::hosts {

// This process's, with a name and a secret for the job unless it has them. Of its other variables,
// the Site has those that say nothing about this machine or login, or the kStepVariables if srun
// `passes_variables` itself.
Site site_of_job(bool passes_variables);

// For a remote shell that encrypts nothing: only hosts that share the user's home can read the
// job's secret from this. It is `site` itself if the home can keep no secret.
Site sealed(Site site);

// False if the secret is sealed for another home. Throws if the folder cannot be entered.
bool adopt(const Site& site);

}  // namespace lc::hosts
