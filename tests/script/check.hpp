#pragma once

// Checks the scripts of all nodes together, by playing them with sets of nodes in place of bytes.
// It plays as the laziest player may: only the first free row of each queue.

#include <string>

#include "protocol/core/operation.hpp"
#include "script/script.hpp"

namespace lc::script {

// Empty if every message has its row and every row is reached, each result counts every rank once,
// all nodes have the same pieces, and each commit rests on the votes of all witnesses, which had
// heard of every node's report. Otherwise it tells the first fault. All know from the start that
// `outs` step out.
std::string find_fault(const protocol::Layout& layout, std::span<const Script> scripts,
                       std::span<const NodeId> outs = {});
// Likewise, but a piece's result counts its sources, and only its sinks must have it.
std::string find_fault(const protocol::Layout& layout, std::span<const Script> scripts,
                       const protocol::Operation& operation);

}  // namespace lc::script
