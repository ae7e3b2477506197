#pragma once

// Finds addresses by which the machines of a job really reach each other. First each tries only the
// one that it prefers, which takes two rounds of allgather and a few round trips. If any of those
// probes fails, they try every pair of their addresses, in two more rounds. Only a round can tell
// of a rank that has ended, so there is one more for each half second that a trial goes on.

#include "bootstrap/discovery.hpp"

namespace lc::bootstrap {

struct TrialOutcome {
  uint32_t ip = 0;       // This rank's.
  std::string obstacle;  // The same on every rank. Unless it is empty, the job cannot form.
};

// `leaders` has each site's lowest rank (reachability.hpp). `ips` is in order of preference.
TrialOutcome try_addresses(Discovery& discovery, std::span<const JobRank> leaders, size_t own_site,
                           std::span<const uint32_t> ips, const Settings& settings);
// Every pair at once, and with less patience: for addresses that the job can do without.
TrialOutcome try_addresses_briefly(Discovery& discovery, std::span<const JobRank> leaders,
                                   size_t own_site, std::span<const uint32_t> ips,
                                   const Settings& settings);

}  // namespace lc::bootstrap
