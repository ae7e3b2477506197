#pragma once

// The script of the agreement, in two hops. Every node *reports* to each voter, with its ranks' sum
// of a short value. A *voter* is a witness that rounds the reports, votes, and tells every node. A
// node with all votes commits. Only the first voter's vote carries the result, so all nodes are
// told the very same bytes. Different ranks of a node send its messages.

#include "script/script.hpp"

namespace lc::script {

// The fewest of the first witnesses whose votes meet every quorum.
std::span<const NodeId> voters_of(const protocol::Layout& layout);

Script agreement_script(const protocol::Layout& layout, NodeId self);

}  // namespace lc::script
