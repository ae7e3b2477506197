#pragma once

// What a node makes of its link's profile. Nodes need not choose alike. What they must agree on,
// the plan and the commit's shape, follows from the figures that each commit carries to all of them
// (protocol/core/observation.hpp).

#include "protocol/core/link_profile.hpp"

namespace lc::engine {

struct alignas(4) LinkPolicy {
  // Every payload of doubles, and not only zeros.
  bool packs_everything;
  // The packets need the node's cores, so a rank should not spin on the last one.
  bool needs_cores;
  // One core keeps up with it, or there are no others to spare.
  bool one_core_is_enough;

  bool operator==(const LinkPolicy&) const = default;
};

inline LinkPolicy link_policy(const protocol::LinkProfile& link) {
  // Below this, packing and unpacking take a fraction of the time that they save.
  constexpr double kPackingGbit = 4.8;
  // Far below what one core's TCP carries. An engine that lacks cores makes its link seem slow, and
  // must not be refused them for that.
  constexpr double kOneCoreGbit = 2.4;
  return {.packs_everything = link.surely_slower_than(kPackingGbit),
          .needs_cores = link.runs_in_software(),
          // Until vectors have passed, a long round trip may only show that the job began on busy
          // cores.
          .one_core_is_enough = link.surely_slower_than(kOneCoreGbit) ||
                                (link.knows_rate() && link.runs_in_software())};
}

}  // namespace lc::engine
