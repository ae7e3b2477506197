#pragma once

// The script of the agreement, in two hops. Every node *reports* to each witness, with its ranks'
// sum of a short value. A witness rounds the reports, votes, and tells every node. A node with all
// votes commits. Only the first witness's vote carries the result, so all nodes are told the very
// same bytes. Different ranks of a node send its messages.

#include "script/script.hpp"

namespace lc::script {

Script agreement_script(const protocol::Layout& layout, NodeId self);

}  // namespace lc::script
