#pragma once

// What a node does differently on a slow link. The Pacer measures two properties of the link:
//
//   slow for an operation   a core can pass over its vector many times while the link carries it;
//   tunnelled               packets pass through software that shares the node's cores.
//
// This file turns them into the node's choices. Nodes need not choose alike. What they must agree
// on, the plan and the commit's shape, follows from the figures that each commit carries to all of
// them (protocol/core/observation.hpp).

#include "protocol/flow/pacer.hpp"

namespace lc::engine {

struct LinkPolicy {
  // Every payload of doubles, and not only those that packing_rules.hpp lists.
  bool packs_everything;
  // The summing that a stand-in saves is nothing beside the sending, and announcements cost more.
  bool skips_stand_ins;
};

inline LinkPolicy link_policy(const protocol::Pacer& pacer, const protocol::Operation& operation) {
  const bool slow = pacer.link_is_slow_for(operation);
  return {.packs_everything = slow, .skips_stand_ins = slow || pacer.tunnelled()};
}

}  // namespace lc::engine
