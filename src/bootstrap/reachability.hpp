#pragma once

// Which address each machine should use, given what its probes have found. There is no I/O here,
// and every rank comes to the same answer.
//
// A *site* is the ranks of one machine that would choose among the same addresses. Each site probes
// three others: its neighbours in a ring, and the one opposite. A choice of addresses will do if
// working probes lead from every site to every other. So one broken pair of machines is no
// obstacle, since the job can go round it, but a machine that lets nothing in is, and so are two
// islands.

#include <string>

#include "bootstrap/probes.hpp"

namespace lc::bootstrap {

struct Site {
  std::string host;
  std::vector<ProbeAddress> addresses;  // The preferred one first.
  std::vector<ProbeResult> results;     // As from Prober::probe, for `targets_of` it.
};

std::vector<size_t> targets_of(size_t site, size_t site_count);

struct AddressChoice {
  std::vector<size_t> addresses;  // By site.
  bool is_flawless = false;       // Every probe between them has worked.
  std::string obstacle;           // Empty if they will do.
  std::string warning;            // If they will only because the job can send short packets.
};

AddressChoice choose_addresses(const std::vector<Site>& sites);

}  // namespace lc::bootstrap
