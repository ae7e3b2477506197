#pragma once

// The script of the agreement. Every node *reports*, with its ranks' sum of a short value. A
// witness rounds the reports and *votes*. A node that knows of all votes commits. Only the first
// witness's vote carries the result, so all nodes are told the very same bytes.
//
// Reports climb one forest, and votes descend another. The *roots* of each talk to every witness,
// and the other nodes to their parents. Different ranks of a node send its messages, so a node
// serves `fan` others in the time of a hop, and that decides the forests:
//
//   flat    up to fan + 1 nodes   All are roots. Two hops.
//   thirds  up to three times so  Only witnesses get the votes, and each tells a third.
//   tree    beyond                Even trees of neighbours, in both directions.
//
// Over a card all ranks read, but one *poster* sends. Votes then descend a lopsided forest, in
// which each node goes on sending until all know, and they pass through a node as they came.
//
// journal/agreement-script.md has the reasons.

#include "protocol/core/operation.hpp"
#include "script/script.hpp"

namespace lc::script {

// One player sums all of a node's reports, however many ranks have read them.
inline constexpr uint32_t kMostFan = 32;
inline constexpr uint32_t kMostReports = protocol::Layout::kMostWitnesses * (kMostFan + 1);

// It reads only the plan's `has_poster` and `tree_radix`: how many sends of one rank take as long
// as a hop.
Script agreement_script(const protocol::Layout& layout, NodeId self,
                        const protocol::Plan& plan = {});

// For any plan.
size_t most_agreement_rows(const protocol::Layout& layout, NodeId self);

}  // namespace lc::script
