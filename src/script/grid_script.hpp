#pragma once

// The script of a long allreduce. Each node folds a piece, and sends it to the piece's owner in its
// group (protocol/schedule/grid.hpp). Owners sum what comes, level by level, up to the root, which
// rounds. The result goes back down the same tree.
//
// All rows of a piece stand in one rank's queue, which is the same on nodes of one size.

#include "protocol/core/operation.hpp"
#include "protocol/schedule/grid.hpp"
#include "script/script.hpp"

namespace lc::script {

// Of a result: first to those that have further to pass it on, and each time from the next node on.
void order_for_sending(std::span<protocol::Grid::Branch> branches, NodeId self, uint32_t nodes);

// For any other long call, this is its tree_script.
Script grid_script(const protocol::Layout& layout, NodeId self,
                   const protocol::Operation& operation);

}  // namespace lc::script
