#pragma once

// What ranks on other hosts inherit from the head, as if they were its children.

#include "hosts/messages.hpp"

namespace lc::hosts {

// This process's, with a name and a secret for the job unless it has them. Of its other variables,
// the Site has those that say nothing about this machine or login, or the kStepVariables if srun
// `passes_variables` itself.
Site site_of_job(bool passes_variables);

// A daemon's, which it draws anew.
struct HostKeys {
  HostKeys();

  HostKey shown;
  net::JobKey private_key{};
};

// Only the daemon that has shown the key can read the job's secret from this.
Site sealed(Site site, const HostKey& key);

// Throws if the folder cannot be entered.
void adopt(const Site& site, const HostKeys& keys);

}  // namespace lc::hosts
