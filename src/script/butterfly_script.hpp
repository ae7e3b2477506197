#pragma once

// The script of an allreduce of a few dozen KiB, by the stages of protocol/schedule/butterfly.hpp.
// Each piece goes through them by itself, in one rank's queue.

#include "protocol/core/operation.hpp"
#include "script/script.hpp"

namespace lc::script {

Script butterfly_script(const protocol::Layout& layout, NodeId self,
                        const protocol::Operation& operation);

}  // namespace lc::script
