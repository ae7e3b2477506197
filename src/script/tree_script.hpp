#pragma once

// The script of a long call that only some nodes give to, or only some need: a broadcast, an
// allgather, a reduce or a reduce-scatter. Each piece moves along the same tree as an allreduce's
// (grid_script.hpp), and so over the same connections.
//
// A piece's *sources* give to it, and its *sinks* need its result. That is made at its *maker*: the
// source if there is only one, and otherwise the root. Addends flow towards the maker, and the
// result away from it, each only along branches that have a source or a sink behind them.
//
// The other nodes give zeros. The first source speaks for their ranks, so a result counts all.

#include "protocol/core/operation.hpp"
#include "script/script.hpp"

namespace lc::script {

Script tree_script(const protocol::Layout& layout, NodeId self,
                   const protocol::Operation& operation);

}  // namespace lc::script
