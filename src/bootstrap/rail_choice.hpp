#pragma once

// Finds the job's further rails (net/rails.hpp), if LATECOMER_RAILS asks for any. Each is chosen as
// the first was, by a trial among the addresses that are left, so machines need not list their
// cards in one order. A rail that fails its trial, or that a machine lacks, costs only a warning: a
// job that outlives a card must also be able to start and to rejoin without it.

#include "bootstrap/discovery.hpp"

namespace lc::bootstrap {

// Collective. The arguments are those of try_addresses, which has chosen `first`.
net::Rails choose_rails(Discovery& discovery, std::span<const JobRank> leaders, size_t own_site,
                        std::vector<uint32_t> ips, uint32_t first, const Settings& settings);

}  // namespace lc::bootstrap
